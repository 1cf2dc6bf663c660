#pragma once

#include "base/codec.h"
#include "env/key_value.h"
#include "results/retention.h"

// What a result group keeps in the key-value store. docs/internals/formats/results.md describes it.
namespace th::results {

inline constexpr std::uint32_t kFormat = 5;

// A Forwarding is remembered for the rest of the span of this length, on the group's clock, in which it was published,
// and for the next. It need only outlast its call's deadline.
inline constexpr std::int64_t kForwardingSpanUs = std::int64_t{10} * 60 * 1'000'000;

// So much of a key's hash names it. With 30 days of keys at 2,000 calls/s, a new key is taken for one of them once in
// 10^19 calls, and is then refused.
inline constexpr std::size_t kKeyNameBytes = 12;

// Under an idempotency key. Once the result has expired, it is the tombstone.
struct KeyRecord {
  CallOrder call;
  Epoch published;  // As in StoredResult.
};

// The same of formats 1 to 4, whose results do not hold their keys. It is read until it is forgotten.
struct LongKeyRecord {
  Digest fingerprint{};
  CallOrder call;
};

// The pieces of a call that has not published.
struct LoosePieces {
  CallOrder call;
  std::uint32_t count = 0;
  std::optional<Digest> key;
  bool dropped = false;  // An erasure took them, so the call can store and publish no more.
};

// Written with every batch.
struct Progress {
  LogIndex index;                 // Of the last command in the store.
  std::uint64_t command_sum = 0;  // Of that command, to notice a store that came from another history.
  CallOrder newest;
  std::uint64_t keys_written = 0;  // Less those swept. It only paces the sweep.
  std::uint64_t restored_steps = 0;
  std::uint64_t catalog_floor = 0;
  std::vector<LoosePieces> loose;       // Ascending.
  CallOrder dropped_through;            // Calls up to here may have lost pieces, and can publish none.
  bool replaying = false;               // A restore is under way, and the floor and the clock are the old cluster's.
  std::optional<LogIndex> noted_after;  // The late changes of all entries after this one have been noted.
};

// How far a store has come.
struct Holding {
  LogIndex written;
  CallOrder newest;
};

// Checkpoint::meta.
struct CheckpointMeta {
  std::uint32_t format = kFormat;
  LogIndex written;                 // The store must have reached this command.
  std::optional<CallOrder> newest;  // As of that command. Earlier releases did not say.
  std::optional<Holding> extends;   // The files hold only what such a store lacks.
};

// The keys of one group, which are one range of the store.
class Keys {
 public:
  explicit Keys(GroupId group) : prefix_(1, static_cast<char>(group.value)) {}

  const Bytes& begin() const { return prefix_; }
  Bytes end() const { return prefix_ + '~'; }

  // Holds the format. Only the first write to an empty range makes it, so a range that has it has never been lost.
  Bytes origin() const { return prefix_ + 'f'; }
  Bytes progress() const { return prefix_ + 'p'; }
  Bytes retention() const { return prefix_ + 'a'; }

  // Notes a late change of the record under `key`, made when `newest` was the group's newest call. See catch_up.h.
  Bytes note(CallOrder newest, std::string_view key = {}) const {
    return with_numbers(prefix_ + 'c', {newest.term.value, newest.serial}).append(key);
  }
  Bytes notes_end(CallOrder last) const { return note(last, "\x7f"); }
  static std::string_view noted_key(std::string_view note) { return note.substr(kResultKeyBytes); }

  // The range has both kinds.
  Bytes key_records_begin() const { return prefix_ + 'j'; }
  Bytes long_key_records_begin() const { return prefix_ + 'k'; }
  Bytes key_records_end() const { return prefix_ + 'l'; }
  Bytes key_record(const Digest& key) const { return key_records_begin().append(text_of(key), 0, kKeyNameBytes); }
  Bytes long_key_record(const Digest& key) const { return long_key_records_begin().append(text_of(key)); }

  // Holds the CallOrder of the result. The spans come one after another, so that one deletion ends each.
  Bytes forwarding(std::uint64_t span, Forwarding name = {}) const {
    return with_numbers(prefix_ + 'n', {span, name.draw, name.number});
  }

  Bytes forwardings_end() const { return prefix_ + 'o'; }

  Bytes results_begin() const { return prefix_ + 'r'; }
  Bytes result(CallOrder call) const { return with_numbers(results_begin(), {call.term.value, call.serial}); }
  Bytes piece(CallOrder call, std::uint32_t number) const { return result(call) + 'b' + encode(number); }
  Bytes results_end(CallOrder last) const { return result(last) + '~'; }

  // Marks the key of a result that was erased, until this node's files no longer hold what it had.
  Bytes erasures_begin() const { return prefix_ + 'x'; }
  Bytes erasures_end() const { return prefix_ + 'y'; }

  // Whether two keys are of one group, and both or neither lie among its results, which are written in their order.
  static bool are_written_alike(std::string_view one, std::string_view other) {
    return one.size() > 1 && other.size() > 1 && one[0] == other[0] && (one[1] == 'r') == (other[1] == 'r');
  }

  bool is_key_record(std::string_view key) const { return key.starts_with(key_records_begin()); }
  bool is_long_key_record(std::string_view key) const { return key.starts_with(long_key_records_begin()); }
  bool is_note(std::string_view key) const { return key.starts_with(prefix_ + 'c'); }
  bool is_forwarding(std::string_view key) const { return key.starts_with(prefix_ + 'n'); }
  bool is_result(std::string_view key) const {
    return key.starts_with(results_begin()) && key.size() == kResultKeyBytes;
  }
  bool is_piece(std::string_view key) const { return key.starts_with(results_begin()) && key.size() > kResultKeyBytes; }
  // Whether it belongs to a call, and not to the group as a whole.
  bool is_record(std::string_view key) const {
    return key.starts_with(results_begin()) || is_key_record(key) || is_long_key_record(key) || is_forwarding(key);
  }
  // Of all such keys. Those that name a result come before it.
  std::vector<Bytes> record_prefixes() const {
    return {key_records_begin(), long_key_records_begin(), prefix_ + 'n', results_begin()};
  }

 private:
  static constexpr std::size_t kResultKeyBytes = 2 + 2 * sizeof(std::uint64_t);

  static std::string_view text_of(const Digest& key) { return {reinterpret_cast<const char*>(key.data()), key.size()}; }

  static Bytes with_numbers(Bytes key, std::initializer_list<std::uint64_t> numbers) {
    for (const std::uint64_t number : numbers) {
      for (int shift = 56; shift >= 0; shift -= 8) key.push_back(static_cast<char>(number >> shift));
    }
    return key;
  }

  static_assert(kResultGroups < 127);
  Bytes prefix_;
};

template <class Record>
Result<std::optional<Record>> get_record(KeyValueStore& store, std::string_view key) {
  const std::optional<Bytes> bytes = TH_TRY(store.get(key));
  if (!bytes) return std::nullopt;
  return TH_TRY(decode<Record>(*bytes));
}

}  // namespace th::results
