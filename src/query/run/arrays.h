#pragma once

#include <optional>

#include "query/run/zones.h"

// Arrays and PostgreSQL's other structured values are texts, as PostgreSQL prints them. The `scale` of the type says
// what the text stands for. So they are keys, cells and constants like any string, and equal ones have equal bytes.
namespace th::query {

inline constexpr Type kText{Kind::text};
inline constexpr Type kJson{Kind::text, 1};
// The names of objects. Each also stands for its object's number.
inline constexpr Type kRegClass{Kind::text, 2};
inline constexpr Type kRegType{Kind::text, 3};
inline constexpr Type kRegNamespace{Kind::text, 4};
inline constexpr Type kRegRole{Kind::text, 5};
// An element `x` and its place `n`, as in (7,1).
inline constexpr Type kPlacedElement{Kind::text, 6};
// Integers with spaces between them, counted from zero.
inline constexpr Type kVector{Kind::text, 7};
// An array of the numbers of objects. Drivers know this type, and must look up those of other integers.
inline constexpr Type kOids{Kind::text, 8};
// The name of a function, which is like that of any other object.
inline constexpr Type kRegProc{Kind::text, 9};

bool is_object_name(Type type);
bool is_array(Type type);
// Of elements that are no arrays.
Type array_of(Type element);
Type element_of(Type array);

using Elements = std::vector<std::optional<std::string>>;

// Walks the text of an array of one dimension, a vector or a kPlacedElement, which outlives it. A list of `array_agg`
// may have millions of elements, so it holds only one.
class ElementReader {
 public:
  explicit ElementReader(std::string_view array = "");

  // False at the end, and where the text is malformed.
  bool next();
  const std::optional<std::string>& element() const { return element_; }
  // That of the element, from 1.
  std::int64_t place() const { return place_; }
  // As far as it has been read.
  bool is_sound() const { return is_sound_; }

 private:
  bool take_element();

  std::string_view rest_;
  std::optional<std::string> element_;
  std::int64_t place_ = 0;
  bool is_vector_ = false;
  bool has_more_ = false;
  bool is_sound_ = false;
};

// Of a text whose size is bounded. Nothing if it is malformed.
std::optional<Elements> read_elements(std::string_view array);
// In quotes where it needs them.
void append_element(std::string& out, std::string_view element);
void append_array(std::string& out, const Elements& elements);

// A value that is no text, as a cast gives it, and as an array has it.
void append_as_text(std::string& out, Int128 cell, Type type);
// With the offset that it has in the zone.
void append_instant(std::string& out, std::int64_t time_us, ZoneConverter& to_local);
std::string element_text(Int128 cell, Type type);
// The cell that a text is cast to. It is rounded to the type's scale.
std::optional<Int128> read_cell(std::string_view text, Type type, Zone zone = {});
// With each element cast to that of `type`. Nothing if one would lose a digit. `from` is the type of the text.
std::optional<std::string> read_array(std::string_view text, Type from, Type type, Zone zone);

}  // namespace th::query
