#include "shard/sums/table_sums.h"

#include <absl/strings/numbers.h>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "rows/block/block_cache.h"
#include "rows/index/derived_room.h"

namespace th::sums {
namespace {

constexpr std::size_t kMostCovers = 32;

using Level = Index::Level;

constexpr std::uint32_t kFormat = 3;
constexpr std::string_view kIndexName = "index";
constexpr std::string_view kSuffix = ".sums";
// These take a block some tens of milliseconds.
constexpr std::size_t kMostFamiliesAtOnce = 128;
// A step's own work is a fifth of a pass over a block for one filter, so it takes several.
constexpr std::size_t kPassingSeriesOfAStep = 16;
// With more that are incomplete, they come so often that the older stretches would never have their turn.
constexpr std::size_t kMostNewFamiliesWithRecentFirst = 64;
// A restart loses the making of at most this many nodes.
constexpr std::uint32_t kMostUnsaved = 128;
constexpr std::size_t kMostCachedFiles = 64;
// The refined blocks take at most the disk of so many filters that are not coarse.
constexpr std::size_t kRefinedForEachBlock = 16;
constexpr Duration kBetweenSmallBlocks = 500ms;
constexpr std::size_t kMostEarly = 8;

// The scrub rewrites a block or two a second, and the crown and the index of a large table have tens of megabytes.
Duration rest_after_writing(std::size_t size_bytes) { return 1s * static_cast<int>(size_bytes / 256_KiB); }

std::string path_of(const std::string& folder, std::uint64_t number) {
  return fmt::format("{}/{}{}", folder, number, kSuffix);
}

bool comes_before(const Recipe& first, const Recipe& second) {
  const auto place_of = [](const Recipe& recipe) {
    static const BoundFilter kNone;
    const std::vector<BoundFilter>& filters = recipe.job().inputs[0].filters;
    const BoundFilter& filter = filters.empty() ? kNone : filters[0];
    return std::make_tuple(filters.size(), filter.column, std::cref(filter.values), recipe.id);
  };
  return place_of(first) < place_of(second);
}

// A node replaces its rival at once, so it takes all that the rival has, which would otherwise come from rows again.
std::vector<Recipe> batch_for(const Index& index, const Agenda::Entry& entry, std::span<const Recipe> recipes) {
  if (entry.level != Level::stretch) return Agenda::lacking(index, entry, recipes, kMostFamiliesAtOnce);
  std::vector<Recipe> lacked = Agenda::lacking(index, entry, recipes, SIZE_MAX);
  const Node* const rival = index.rival(entry.level, entry.members);
  const auto others = std::ranges::partition(
      lacked, [&](const Recipe& recipe) { return rival != nullptr && rival->usable(recipe.id) != nullptr; });
  // Near thresholds of one column start from each other's sums, and all functions share a filter's mask.
  std::ranges::sort(others, comes_before);
  lacked.resize(lacked.size() - others.size() + std::min(others.size(), 2 * kMostFamiliesAtOnce));
  std::ranges::sort(lacked, {}, &Recipe::id);
  return lacked;
}

std::vector<std::uint64_t> ids_of(std::span<const Recipe> recipes) {
  const auto ids = recipes | std::views::transform(&Recipe::id);
  return {ids.begin(), ids.end()};
}

// The entry's node in the index, with these families replaced by what was made.
Node renewed(const Index& index, const Agenda::Entry& entry, std::span<const std::uint64_t> families, const Made& made,
             const std::shared_ptr<const SumsFile>& file) {
  Node node{entry.name, entry.members};
  if (const Node* const old = index.find(entry.level, entry.name)) {
    std::ranges::copy_if(old->series, std::back_inserter(node.series),
                         [&](const Series& series) { return !std::ranges::binary_search(families, series.family); });
  }
  for (const auto& [family, place] : made.places)
    node.series.push_back(place ? Series{family, file, *place} : Series{family});
  return node;
}

}  // namespace

Counters::Counters(Env& env)
    : blocks_made(env.metrics.counter("sums_blocks_made_total", "Passes over a block that made stored sums")),
      making_s(env.metrics.counter("sums_making_seconds_total", "Time spent making stored sums")) {}

TableSums::TableSums(Env& env, Counters& counters, std::string folder, Lags lags)
    : env_(env), counters_(counters), folder_(std::move(folder)), lags_(std::move(lags)) {}

std::shared_ptr<const Index> TableSums::index() const {
  const std::lock_guard lock(mutex_);
  return index_;
}

// The old index and cover are freed outside the lock.
void TableSums::publish(Index index) {
  auto next = std::make_shared<Index>(std::move(index));
  std::shared_ptr<const Index> last;
  std::vector<std::shared_ptr<const Cover>> outdated;
  const std::lock_guard lock(mutex_);
  for (const Early& early : early_) next->put(Level::block, early.node);
  last = std::exchange(index_, std::move(next));
  covers_.swap(outdated);
}

// They hold copies of dead rows, which a purge may have removed.
void TableSums::forget_covers(const rows::Layout& latest) {
  const std::lock_guard lock(mutex_);
  std::erase_if(covers_,
                [&](const auto& known) { return known->layout.expired() && known->blocks_hash != latest.blocks_hash; });
}

Result<std::shared_ptr<const Cover>> TableSums::cover(const rows::TableVersion& version,
                                                      std::span<const ColumnId> columns, rows::Misses& misses) {
  std::shared_ptr<const Delta> delta = TH_TRY(changes_.at(version, columns, &misses));
  if (!delta) return nullptr;
  std::unique_lock lock(mutex_);
  std::shared_ptr<const Cover> earlier;
  for (const auto& known : covers_) {
    if (known->delta == delta) return known;
    if (known->blocks_hash == version.layout->blocks_hash) earlier = known;
  }
  std::shared_ptr<const Index> index = index_;
  lock.unlock();
  auto cover = std::make_shared<const Cover>(std::move(index), version.layout, std::move(delta), earlier.get());
  lock.lock();
  if (cover->index != index_) return cover;
  std::erase_if(covers_, [](const auto& known) { return known->layout.expired(); });
  if (covers_.size() == kMostCovers) covers_.erase(covers_.begin());
  covers_.push_back(cover);
  return cover;
}

// The next save() removes what the index does not name.
Result<> TableSums::list_files() {
  for (const std::string& name : TH_TRY(env_.disk.list(folder_))) {
    std::uint64_t number = 0;
    if (name.ends_with(kSuffix) && absl::SimpleAtoi(name.substr(0, name.size() - kSuffix.size()), &number))
      on_disk_[number] = 0;
    last_number_ = std::max(last_number_, number);
    unsaved_ = 1;
  }
  is_listed_ = true;
  return {};
}

// A folder that cannot be read gives no sums, and advance() lists it again.
void TableSums::load_once() {
  std::call_once(loaded_, [this] {
    const std::lock_guard lock(making_);
    if (!list_files()) return;
    const auto file_of = [this](std::uint64_t number, std::uint64_t size_bytes) -> std::shared_ptr<const SumsFile> {
      last_number_ = std::max(last_number_, number);
      if (!on_disk_.contains(number)) return nullptr;
      size_bytes_ += size_bytes - std::exchange(on_disk_[number], size_bytes);
      return std::make_shared<const SumsFile>(env_, path_of(folder_, number), number, size_bytes);
    };
    const Result<Bytes> bytes = read_sealed(env_.disk, fmt::format("{}/{}", folder_, kIndexName), kFormat);
    if (!bytes) return;
    Result<Index> index = Index::decode(*bytes, file_of);
    if (!index) return;
    TH_PROBE("sums.index_loaded");
    publish(*std::move(index));
  });
}

Result<> TableSums::discard() {
  const std::lock_guard lock(making_);
  is_discarded_ = true;
  TH_TRY(keep_early());
  publish({});
  cached_.clear();
  passing_.clear();
  size_bytes_ = 0;
  if (TH_TRY(env_.disk.list(folder_)).empty()) return env_.disk.remove(folder_);
  TH_TRY(env_.disk.remove(folder_));
  return env_.disk.sync_folder(folder_.substr(0, folder_.rfind('/')));
}

std::vector<Recipe> TableSums::recipes_for(const Wish& wish) const {
  const std::shared_ptr<const Index> known = index();
  std::vector<Recipe> recipes;
  recipes.reserve(wish.families.size());
  for (const Family& family : wish.families) {
    const TopLayout* const newest = family.layouts.empty() ? nullptr : family.layouts[0].get();
    const std::uint64_t later = recipes.emplace_back(stored_family_id(*family.item, newest), &family, newest).id;
    for (const auto& layout : family.layouts | std::views::drop(1)) {
      const std::uint64_t earlier = stored_family_id(*family.item, layout.get());
      if (known->complete.contains(earlier) && lags_(earlier, later))
        recipes.push_back({earlier, &family, layout.get()});
    }
  }
  for (Recipe& recipe : recipes) recipe.is_slow = counters_.slow.has(recipe.function());
  std::ranges::sort(recipes, {}, &Recipe::id);
  recipes.erase(std::ranges::unique(recipes, {}, &Recipe::id).begin(), recipes.end());
  for (Recipe& recipe : recipes) recipe.is_large = known->large.contains(recipe.id);
  return recipes;
}

Result<TableSums::Progress> TableSums::advance(const rows::TableVersion& version, const Wish& wish) {
  const std::lock_guard lock(making_);
  if (is_discarded_) return Progress{.is_done = true};
  if (!is_listed_) TH_TRY(list_files());
  TH_TRY(keep_early());
  const std::vector<Recipe> recipes = recipes_for(wish);
  Columns columns;
  for (const Recipe& recipe : recipes) add_columns(recipe.job().inputs[0], columns);
  const std::shared_ptr<const Delta> delta = TH_TRY(changes_.at(version, columns, nullptr));
  forget_covers(*version.layout);
  // Most new layouts differ only in their dead rows.
  std::uint64_t state = rows::mix_key(version.layout->blocks_hash,
                                      static_cast<std::int64_t>(2 * counters_.damage + (wish.is_led ? 1 : 0)));
  for (const Recipe& recipe : recipes)
    state = rows::mix_key(state, static_cast<std::int64_t>(recipe.id + (recipe.skips_blocks() ? 1 : 0) +
                                                           (recipe.is_slow ? 2 : 0) + (recipe.makes_large() ? 4 : 0)));
  for (const auto& block : delta->removed()) {
    if (Agenda::is_summed(*block, env_.limits.block_rows))
      state = rows::mix_key(state, static_cast<std::int64_t>(block->summary().sum));
  }
  was_led_ = wish.is_led;
  if (!version.layout->segments.empty()) cache_ = version.layout->segments[0].block->home()->cache;
  if (cache_ && counters_.images.are_too_large(*cache_)) start_over();
  forget_coming(*version.layout, wish.purges);
  if (std::exchange(state_, state) != state) {
    start_over();
    note_coarse(recipes);
    keeps_recent_first_ = recipes.size() <= index()->complete.size() + kMostNewFamiliesWithRecentFirst;
  }
  if (is_done_ && !cuts_.has_wanted() && (!put_off_until_ || (env_.loop.now() < *put_off_until_ && !wish.purges)))
    return Progress{true};
  Agenda agenda(*version.layout, delta->removed(), env_.limits.block_rows, wish.is_led);
  agenda.resume_at(resumed_at_, keeps_recent_first_);
  if (has_quick_) agenda.add_large();
  const Result<Progress> progress = take_step(agenda, recipes, *version.layout, wish);
  if (!progress) start_over();
  is_done_ = progress && progress->is_done;
  if (is_done_) {
    last_stretch_ = 0;
    passing_.clear();
  }
  return progress;
}

void TableSums::note_coarse(std::span<const Recipe> recipes) {
  absl::btree_set<std::uint64_t> coarse;
  for (const Recipe& recipe : recipes) {
    if (recipe.is_coarse()) coarse.insert(coarse.end(), recipe.id);
  }
  if (coarse == index()->coarse) return;
  Index next = *index();
  next.coarse = std::move(coarse);
  publish(std::move(next));
}

void TableSums::start_over() {
  is_done_ = has_quick_ = makes_covered_ = false;
  first_covered_.reset();
  made_entries_ = 0;
  resumed_at_ = last_stretch_;
}

bool TableSums::rests(Instant until, const Wish& wish) {
  if (wish.purges || env_.loop.now() >= until) return false;
  put_off_until_ = std::min(put_off_until_.value_or(until), until);
  return true;
}

// Null if nothing is to be made now.
const Agenda::Entry* TableSums::next_entry(const Agenda& agenda, std::span<const Recipe> recipes, const Wish& wish) {
  const std::shared_ptr<const Index> known = index();
  const auto has_all = [&](const Agenda::Entry& entry) { return Agenda::lacking(*known, entry, recipes, 1).empty(); };
  const std::span<const Agenda::Entry> entries = agenda.entries();
  for (; made_entries_ < entries.size(); ++made_entries_) {
    const Agenda::Entry& entry = entries[made_entries_];
    if (has_all(entry)) continue;
    if (makes_covered_ || !Agenda::is_covered(*known, entry, Agenda::lacking(*known, entry, recipes, SIZE_MAX))) break;
    first_covered_ = first_covered_.value_or(made_entries_);
  }
  if (made_entries_ >= entries.size()) return nullptr;
  const Agenda::Entry& next = entries[made_entries_];
  // Beside the old crown, a new stretch costs a window two more records.
  const Node* const old = next.level == Level::crown ? known->rival(next.level, next.members) : nullptr;
  return old != nullptr && has_all({next.level, old->name}) && rests(crown_rests_until_, wish) ? nullptr : &next;
}

Result<TableSums::Progress> TableSums::take_step(const Agenda& agenda, std::span<const Recipe> recipes,
                                                 const rows::Layout& layout, const Wish& wish) {
  // It has already cost the calls more than it takes.
  if (const auto cut = cuts_.take_wanted(kRefinedForEachBlock * agenda.entries().size())) {
    TH_TRY(refine(*cut, agenda, recipes, layout, wish.is_led));
    return Progress{.is_slow = has_quick_ && !cuts_.has_wanted()};
  }
  const bool is_first = made_entries_ == 0;
  put_off_until_.reset();
  std::vector<Recipe> due;
  std::ranges::copy_if(recipes, std::back_inserter(due), [&](const Recipe& it) { return has_quick_ || !it.is_slow; });
  const Agenda::Entry* const next = next_entry(agenda, due, wish);
  if (next == nullptr && first_covered_) {
    TH_PROBE("sums.covered_blocks_made_last");
    makes_covered_ = true;
    made_entries_ = *std::exchange(first_covered_, std::nullopt);
    complete(due);
    return Progress();
  }
  if (next == nullptr && !has_quick_ &&
      (due.size() < recipes.size() || std::ranges::any_of(due, &Recipe::makes_large))) {
    has_quick_ = makes_covered_ = true;
    made_entries_ = 0;
    complete(due);
    return Progress{.is_slow = true};
  }
  const auto is_coming = [this](std::uint64_t block) { return coming_.contains(block); };
  if (std::optional<Index> pruned = is_first || next == nullptr ? agenda.prune(*index(), recipes, cuts_, is_coming,
                                                                               /*finally=*/!next && !put_off_until_)
                                                                : std::nullopt) {
    if (pruned->files() != index()->files() || pruned->complete != index()->complete) ++unsaved_;
    publish(*std::move(pruned));
  }
  if (next != nullptr && unsaved_ < kMostUnsaved) {
    const std::vector<Recipe> batch = batch_for(*index(), *next, due);
    TH_TRY(make(*next, std::span(batch).first(has_quick_ ? 1 : batch.size()), recipes, layout, wish.is_led));
    forget_pages(/*below=*/next->level);
    if (wish.is_led) {
      counters_.made_at = env_.loop.now();
      ++counters_.led_steps;
    }
    if (next->block != nullptr && !wish.is_led) next->block->pass_by();
    return Progress{.is_slow = has_quick_};
  }
  Progress progress{.is_done = next == nullptr};
  const bool completes = progress.is_done && complete(recipes);
  if (completes) progress.is_done = false;  // An earlier layout may now go.
  if (std::optional<Index> adjusted =
          progress.is_done && cache_ ? counters_.images.adjust(*index(), agenda, wish.is_led, cache_) : std::nullopt) {
    publish(*std::move(adjusted));
    progress.is_done = false;
  }
  if (unsaved_ >= kMostUnsaved || completes || (unsaved_ > 0 && !rests(index_rests_until_, wish))) TH_TRY(save());
  if (next == nullptr) forget_pages(std::nullopt);
  return progress;
}

bool TableSums::complete(std::span<const Recipe> recipes) {
  const std::shared_ptr<const Index> known = index();
  if (std::ranges::all_of(recipes, [&](const Recipe& recipe) { return known->complete.contains(recipe.id); }))
    return false;
  Index completed = *known;
  for (const Recipe& recipe : recipes) completed.complete.insert(recipe.id);
  publish(std::move(completed));
  ++counters_.completions;
  ++unsaved_;
  return true;
}

// A follower's files would push the leaders' pages out. They stay only until the node above has been made from them.
void TableSums::forget_pages(std::optional<Level> below) {
  const bool are_many = cached_.size() > kMostCachedFiles;
  std::erase_if(cached_, [&](const auto& each) {
    const bool goes = are_many || !below || each.first < *below;
    if (goes) each.second->forget_pages();
    return goes;
  });
}

Result<> TableSums::refine(const Cuts::Cut& cut, const Agenda& agenda, std::span<const Recipe> recipes,
                           const rows::Layout& layout, bool is_led) {
  const auto entry = std::ranges::find(agenda.entries(), cut.block, &Agenda::Entry::name);
  if (entry == agenda.entries().end() || entry->block == nullptr) return {};
  const std::shared_ptr<const Index> known = index();
  const Node* const node = known->find(Level::block, cut.block);
  std::vector<Recipe> refined;
  for (const Recipe& recipe : recipes) {
    const Series* const old = node != nullptr ? node->find(recipe.id) : nullptr;
    if (recipe.family->item->key.filters == cut.filters && !recipe.is_large && !recipe.is_slow &&
        (old == nullptr || old->place.members == 1) && Agenda::pays(*entry, recipe))
      refined.emplace_back(recipe).is_refined = true;
  }
  if (refined.empty()) return {};
  TH_PROBE("sums.block_refined");
  return make(*entry, std::span(refined).first(std::min(refined.size(), kMostFamiliesAtOnce)), {}, layout, is_led);
}

Result<> TableSums::make(const Agenda::Entry& entry, std::span<const Recipe> recipes, std::span<const Recipe> all,
                         const rows::Layout& layout, bool is_led) {
  const Instant began = env_.loop.now();
  const std::shared_ptr<const Index> known = index();
  Above above{.name = entry.name, .names = entry.members, .replaced = known->rival(entry.level, entry.members)};
  for (const std::uint64_t name : entry.members)
    above.members.push_back(known->find(entry.level == Level::crown ? Level::stretch : Level::block, name));
  if (entry.level == Level::stretch) above.layout = &layout;
  if (above.layout != nullptr && std::ranges::any_of(recipes, &Recipe::is_coarse)) {
    if (!keeps_recent_first_ || !entry.is_recent) last_stretch_ = entry.name;
    const std::size_t most_blocks = std::max<std::size_t>(kPassingSeriesOfAStep / recipes.size(), 1);
    std::size_t blocks = 0;
    while (blocks < most_blocks &&
           TH_TRY(passing_.make_next(env_.limits, above, known->find(entry.level, entry.name), recipes, all)))
      ++blocks;
    if (blocks > 0) {
      counters_.blocks_made.Increment(static_cast<double>(blocks));
      if (is_led) counters_.led_steps += blocks - 1;
      counters_.making_s.Increment(std::chrono::duration<double>(env_.loop.now() - began).count());
      return {};
    }
  }
  Made made = TH_TRY(entry.block != nullptr
                         ? make_block(env_.limits, *entry.block, *layout.shape, recipes)
                         : make_above(env_.limits, above, recipes, layout.segments[0].block->cache().open_files()));
  if (entry.level == Level::stretch) passing_.forget(made);
  if (entry.level == Level::crown) crown_rests_until_ = env_.loop.now() + rest_after_writing(made.bytes.size());
  return keep(entry, ids_of(recipes), std::move(made), env_.loop.now() - began, is_led);
}

Result<> TableSums::make_ahead(const rows::Shape& shape, std::span<const std::shared_ptr<const rows::Block>> blocks,
                               std::span<const Family> families) {
  for (const std::shared_ptr<const rows::Block>& block : blocks) {
    const bool is_full = block->summary().rows > env_.limits.block_rows / 2;
    std::unique_lock lock(making_, std::try_to_lock);
    // A smaller one is soon merged again, and during a load at once. Until then it is part of most windows.
    if (!is_full && !(Agenda::is_summed(*block, env_.limits.block_rows) && lock && was_led_ &&
                      env_.loop.now() >= std::exchange(merged_at_, env_.loop.now()) + kBetweenSmallBlocks))
      continue;
    std::vector<Recipe> recipes = recipes_for({families});
    std::erase_if(recipes,
                  [known = index()](const Recipe& it) { return it.is_slow || !known->complete.contains(it.id); });
    const Agenda::Entry entry = Agenda::entry_of(*block, env_.limits.block_rows, /*is_apart=*/!is_full);
    recipes = Agenda::lacking(*index(), entry, recipes, kMostFamiliesAtOnce);
    if (recipes.empty()) continue;
    TH_PROBE("sums.made_ahead");
    const Instant began = env_.loop.now();
    Early early{entry, block, ids_of(recipes), TH_TRY(make_block(env_.limits, *block, shape, recipes))};
    early.took = env_.loop.now() - began;
    if (!lock && !lock.try_lock() && hand_in(early)) continue;
    if (!lock) lock.lock();
    TH_TRY(keep_ahead(std::move(early)));
  }
  return {};
}

bool TableSums::hand_in(Early& early) {
  const auto file = std::make_shared<const SumsFile>(early.made.bytes);
  const std::lock_guard lock(mutex_);
  if (early_.size() == kMostEarly) return false;
  early.node = renewed(*index_, early.entry, early.families, early.made, file);
  auto next = std::make_shared<Index>(*index_);
  next->put(Level::block, early.node);
  index_ = std::move(next);
  covers_.clear();
  early_.push_back(std::move(early));
  return true;
}

Result<> TableSums::keep_early() {
  std::unique_lock lock(mutex_);
  std::vector<Early> all = std::exchange(early_, {});
  lock.unlock();
  for (Early& early : all) TH_TRY(keep_ahead(std::move(early)));
  return {};
}

Result<> TableSums::keep_ahead(Early early) {
  if (is_discarded_) return {};
  coming_[early.entry.name] = early.block;
  return keep(early.entry, early.families, std::move(early.made), early.took, was_led_);
}

void TableSums::forget_coming(const rows::Layout& layout, bool all) {
  const auto has_come = [&](std::uint64_t name) {
    return std::ranges::count(layout.segments, name, [](const auto& each) { return each.block->summary().sum; }) > 0;
  };
  const auto is_over = [&](const auto& each) { return all || each.second.expired() || has_come(each.first); };
  if (std::erase_if(coming_, is_over) > 0) start_over();
}

Result<> TableSums::keep(const Agenda::Entry& entry, std::span<const std::uint64_t> families, Made made, Duration took,
                         bool is_led) {
  for (const Digest& function : made.slow) {
    TH_PROBE("sums.function_proved_slow");
    counters_.slow.add(function);
  }
  Index next = *index();
  const std::shared_ptr<const SumsFile> file = TH_TRY(store(std::move(made.bytes), entry, is_led));
  next.put(entry.level, renewed(next, entry, families, made, file));
  if (!entry.is_apart) next.large.insert(made.large.begin(), made.large.end());
  publish(std::move(next));
  if (entry.block != nullptr) counters_.blocks_made.Increment();
  counters_.making_s.Increment(std::chrono::duration<double>(took).count());
  return {};
}

// The file is not synced. What a crash takes of it fails its checksum, and is made again.
Result<std::shared_ptr<const SumsFile>> TableSums::store(Bytes bytes, const Agenda::Entry& entry, bool is_led) {
  if (entry.in_memory || bytes.empty()) return std::make_shared<const SumsFile>(std::move(bytes));
  TH_TRY(rows::check_room_for_derived(env_, bytes.size()));
  if (on_disk_.empty()) TH_TRY(env_.disk.make_folder(folder_));
  const std::uint64_t number = ++last_number_;
  on_disk_[number] = bytes.size();
  size_bytes_ += bytes.size();
  ++unsaved_;
  const std::string path = path_of(folder_, number);
  std::shared_ptr<File> file = TH_TRY(env_.disk.open(path, FileSystem::Mode::create));
  TH_TRY(file->write(0, bytes));
  if (!is_led) {
    file->forget_pages();
    cached_.emplace_back(entry.level, std::move(file));
  }
  auto stored = std::make_shared<const SumsFile>(env_, path, number, bytes.size());
  return is_led && cache_ ? counters_.images.offer(std::move(stored), std::move(bytes), entry, cache_) : stored;
}

// Files go first, so that a full disk cannot keep them. The index's sync of the folder makes that durable.
Result<> TableSums::save() {
  const std::shared_ptr<const Index> known = index();
  const auto named = known->files();
  for (auto file = on_disk_.begin(); file != on_disk_.end();) {
    if (named.contains(file->first)) {
      ++file;
      continue;
    }
    TH_TRY(env_.disk.remove(path_of(folder_, file->first)));
    size_bytes_ -= file->second;
    file = on_disk_.erase(file);
  }
  TH_TRY(env_.disk.make_folder(folder_));
  const Bytes bytes = known->encode();
  TH_TRY(write_sealed(env_.disk, fmt::format("{}/{}", folder_, kIndexName), kFormat, bytes));
  index_rests_until_ = env_.loop.now() + rest_after_writing(bytes.size());
  unsaved_ = 0;
  return {};
}

}  // namespace th::sums
