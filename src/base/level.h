#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "tallyhost/abi/codec.h"

// A *level* names all that nodes send to each other and keep on their disks. A cluster works at one level, which rises
// only when its operator finishes an upgrade. So a program can read all formats up to its newest level, and writes
// those of Env::level. docs/contributing.md says how to change a format.
namespace th {

using Level = std::uint32_t;

// That of release 0.7.0, and of a folder or catalog that names none.
inline constexpr Level kFirstLevel = 1;
// That of release 0.9.0. Tables are replaced by a swap, may be mirrors, and are closed to their sources by a rescue.
inline constexpr Level kStagingLevel = 3;
// That of release 0.10.0. A statement is pinned to one version of each partition, and a write to one table.
inline constexpr Level kPinningLevel = 4;

// One build of the program. Its encoding is fixed for ever, as programs of any age tell it to each other.
struct Release {
  std::string name;
  Level oldest = kFirstLevel;  // The levels at which it can work.
  Level newest = kFirstLevel;

  bool operator==(const Release&) const = default;
};

const Release& this_release();

// The reason of the refusal below. No restart mends it.
inline constexpr const char* kOtherLevel = "other_level";

// Says whether the program is too old or too new for `what`, such as "the data folder", which is at this level.
Result<> check_level(const Release& program, Level level, std::string_view what);

// The same for a command, which reads the data of all earlier levels.
Result<> check_readable(Level level, std::string_view what);

// A field that a level has added at the end of a struct. It is left out of the encoding while it has its default
// value, and it takes no other before that level. So until then, the struct has the bytes that older programs know.
template <Level kLevel, class T>
class Since {
 public:
  using Wrapped = T;

  void set(Level now, T wanted) {
    if (now >= kLevel) value = std::move(wanted);
  }
  template <class Field, class Struct>
  void set(Level now, Field Struct::* field, std::type_identity_t<Field> wanted) {
    if (now >= kLevel) value.*field = std::move(wanted);
  }
  const T& operator*() const { return value; }
  const T* operator->() const { return &value; }
  bool is_left_out() const { return value == T(); }
  bool operator==(const Since&) const = default;

 private:
  friend abi::Writer;
  friend abi::Reader;

  T value{};  // NOLINT(readability-identifier-naming): the codec's name for what a wrapper holds.
};

}  // namespace th
