// Adds made-up results and keys to the store of a node that has stopped, for bench/result_stores.py.
//
//   fill_results FOLDER RESULTS KEYS [CALLS]
//
// With CALLS, it then does the store's part of so many calls and prints their cost. No node can use the folder after
// that.

#include <absl/strings/numbers.h>

#include <ctime>
#include <random>
#include <thread>

#include "base/check.h"
#include "os/disk/rocks_store.h"
#include "results/records.h"

namespace th {
namespace {

class Filler {
 public:
  Filler(const char* folder, std::uint64_t keys) : store_(folder, limits_), calls_(keys) {}

  // Random keys in their own order, so that the store need not sort them.
  void add_keys(GroupId group, std::uint64_t count) {
    const results::Keys keys(group);
    const std::uint64_t step = UINT64_MAX / count;
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::uint64_t call = random_() % calls_;
      put(keys.key_record(digest(i * step + random_() % step)),
          encode(results::KeyRecord{{Term(), kFirstSerial + call}, epoch_of(call)}));
    }
  }

  // Bodies like those of the benchmark's summaries and tops.
  void add_results(GroupId group, std::uint64_t count) {
    for (std::uint64_t call = calls_ - count * kResultGroups; call < calls_; call += kResultGroups)
      add_result(group, call);
  }

  void make_call() {
    const GroupId group = result_group(random_() % kResultGroups);
    const std::uint64_t call = calls_++;
    const Bytes key = results::Keys(group).key_record(digest(random_()));
    TH_CHECK(store_.get(key).has_value());
    put(key, encode(results::KeyRecord{{Term(), kFirstSerial + call}, epoch_of(call)}));
    put(results::Keys(group).progress(), encode(results::Progress{LogIndex(call)}));
    add_result(group, call);
    TH_CHECK(store_.write(std::exchange(batch_, {})).has_value());
  }

  void add_result(GroupId group, std::uint64_t call) {
    StoredResult result{.id = {group, Term(), kFirstSerial + call},
                        .published = epoch_of(call),
                        .key = CallKey{digest(random_()), digest(random_())}};
    result.response.content_type = "application/json";
    for (int line = 0; line < 7; ++line)
      result.response.body +=
          fmt::format(R"({{"kind":{},"count":{},"total":{}}},)", line, random_() >> 50, random_() >> 36);
    put(results::Keys(group).result(order_of(result.id)), encode(result));
  }

  void flush() { TH_CHECK(store_.write(std::exchange(batch_, {})) && store_.flush()); }

 private:
  // No leader has term zero, so these calls come before all real ones.
  static constexpr std::uint64_t kFirstSerial = std::uint64_t{1} << 62;

  static Epoch epoch_of(std::uint64_t call) { return Epoch(1'800'000'000'000'000 + call * 499); }

  Digest digest(std::uint64_t start) {
    return std::bit_cast<Digest>(std::array{std::byteswap(start), random_(), random_(), random_()});
  }

  void put(Bytes key, Bytes value) {
    batch_.push_back({std::move(key), std::move(value)});
    if (batch_.size() == 1000) TH_CHECK(store_.write(std::exchange(batch_, {})).has_value());
  }

  const Limits limits_;
  RocksStore store_;
  std::uint64_t calls_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<KeyValueStore::Change> batch_;
};

void await_compactions() {
  for (std::clock_t before = 0; std::clock() - before > CLOCKS_PER_SEC / 100;) {
    before = std::clock();
    std::this_thread::sleep_for(2s);
  }
}

double cpu_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// Compactions that fall behind do less work in all, so they are awaited about as often as one is due.
void time_calls(Filler& filler, std::uint64_t calls) {
  constexpr std::uint64_t kCallsInRound = 250'000;
  const double own_before_us = cpu_us(CLOCK_THREAD_CPUTIME_ID);
  const double all_before_us = cpu_us(CLOCK_PROCESS_CPUTIME_ID);
  for (std::uint64_t made = 1; made <= calls; ++made) {
    filler.make_call();
    if (made % kCallsInRound != 0) continue;
    await_compactions();
    const double own_us = (cpu_us(CLOCK_THREAD_CPUTIME_ID) - own_before_us) / static_cast<double>(made);
    const double all_us = (cpu_us(CLOCK_PROCESS_CPUTIME_ID) - all_before_us) / static_cast<double>(made);
    fmt::print(stderr, "{} calls: {:.1f} us each, and {:.1f} us in the background\n", made, own_us, all_us - own_us);
  }
}

// In layers that each span all keys and have a tenth of the last, as the levels of a store that has grown by itself do.
void fill(const char* folder, std::uint64_t results, std::uint64_t keys, std::uint64_t calls) {
  Filler filler(folder, keys);
  for (std::uint64_t layer = keys / kResultGroups * 9 / 10; layer > 0; layer /= 10, results = 0) {
    for (std::uint32_t ordinal = 0; ordinal < kResultGroups; ++ordinal) {
      filler.add_keys(result_group(ordinal), layer);
      filler.add_results(result_group(ordinal), results / kResultGroups);
    }
    filler.flush();
  }
  await_compactions();
  time_calls(filler, calls);
}

}  // namespace
}  // namespace th

int main(int argc, char** argv) {
  std::uint64_t results = 0;
  std::uint64_t keys = 0;
  std::uint64_t calls = 0;
  if (argc < 4 || argc > 5 || (argc == 5 && !absl::SimpleAtoi(argv[4], &calls)) ||
      !absl::SimpleAtoi(argv[2], &results) || !absl::SimpleAtoi(argv[3], &keys) || results > keys) {
    fmt::print(stderr, "usage: fill_results FOLDER RESULTS KEYS [CALLS]\n");
    return 2;
  }
  th::fill(argv[1], results, keys, calls);
}
