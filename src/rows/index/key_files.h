#pragma once

#include "rows/index/key_plan.h"

namespace th::rows {

// The key files of one table of one replica, by one column (docs/internals/storage.md). There are none until something
// demands them. They are made in the background, nothing waits for them, and any may be lost. Safe from any
// thread.
class KeyFiles : public std::enable_shared_from_this<KeyFiles> {
 public:
  KeyFiles(std::shared_ptr<const BlockHome> home, std::shared_ptr<const Layout> layout, std::uint32_t key_position);

  std::uint32_t key_position() const { return key_position_; }
  // Limits::block_rows.
  std::uint32_t block_rows() const;

  // Null if there are no files. The layout is any that the table has had.
  std::shared_ptr<const KeyCover> cover_of(const Layout& layout);
  // Whether a file may hold a row at or after this order.
  bool reaches(std::int64_t order) const { return has_files_ && reach_ >= order; }
  // Says that these columns were read by key from an old block, for orders from this one on.
  void demand(std::span<const std::uint32_t> positions, std::int64_t from);
  // Says that all old blocks are to be found by key, with or without columns.
  void cover_all();
  std::optional<KeyDemand> demanded() const;
  // Removes a file that could not be read. It will be made again.
  void give_up(const std::shared_ptr<const KeyFile>& file, const Error& cause);

  // The table's current layout.
  void follow(std::shared_ptr<const Layout> layout);
  // Takes over a file that an earlier run left, if it holds a block of this table.
  bool adopt(const std::string& name, const KeyFile::Head& head);
  // Soon replaces each file that holds a block which the table no longer has, so that deleted rows leave the disk.
  // A large table that has no files yet gets them.
  void purge();
  // Removes those files at once, even one that is being made. Blocks.
  void remove_outdated();
  // Removes all files. They are made again once there is room.
  void remove_all();
  // Removes all files, for good.
  void retire();

  enum class Step : std::uint8_t { nothing_to_do, put_off, removed_a_file, made_a_file };
  // For the KeyShelf. Unless it is `rested`, it puts off what no call needs. It queues itself again if need be.
  Step step(bool rested);

 private:
  using Files = std::vector<std::shared_ptr<const KeyFile>>;

  std::shared_ptr<const Layout> current_layout() const;
  Result<std::shared_ptr<const KeyFile>> make(const Layout& layout, const KeyPlan& plan,
                                              std::vector<std::uint32_t> positions) const;
  // `added` may be null.
  void swap_files(const Files& removed, std::shared_ptr<const KeyFile> added);
  // These three with the mutex held.
  void add_wish(KeyWish more);
  void share_wish(KeyWish more);
  void wake();

  std::atomic<bool> has_files_ = false;
  std::atomic<std::int64_t> reach_ = INT64_MIN;
  const std::uint32_t key_position_;
  const std::shared_ptr<const BlockHome> home_;

  mutable std::mutex mutex_;  // Guards the next group. Writes take it, so it is never held for long.
  std::shared_ptr<const Layout> layout_;
  std::shared_ptr<const Files> files_;     // Null until there are some.
  std::shared_ptr<const KeyCover> cover_;  // Null, or of those files and some layout.
  std::optional<KeyWish> wish_;
  std::int64_t urgent_from_ = INT64_MAX;  // What scans of this very replica have asked for.
  bool purge_due_ = false;
  bool queued_ = false;
  bool retired_ = false;

  std::mutex step_mutex_;             // Held through a step, and guards the rest.
  std::vector<std::string> doomed_;   // The files that a purge has yet to replace.
  std::vector<std::uint32_t> unfit_;  // The columns that a file had to leave out. They are not tried again.
  Instant retry_at_;
};

// Gives each key file in the home's folder to the table that it is of, and removes the others.
void adopt_key_files(const BlockHome& home, std::span<KeyFiles* const> tables);

}  // namespace th::rows
