#include "partition/manifest.h"

#include "base/check.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/stored.h"
#include "env/disk_faults.h"

namespace th {
namespace {

constexpr std::uint32_t kFormat = 5;
constexpr std::size_t kMostInlineBytes = 4_KiB;

// Checkpoint::meta. A manifest that is too large for the log is one of the checkpoint's files instead.
struct Meta {
  std::uint32_t format = kFormat;
  std::optional<Bytes> manifest;
};

std::vector<CheckpointFile> files_of(const Manifest& manifest) {
  std::vector<CheckpointFile> files;
  const auto add = [&](const std::vector<BlockRecord>& blocks) {
    std::ranges::transform(blocks, std::back_inserter(files), file_of);
  };
  for (const TableRecord& table : manifest.tables) {
    add(table.blocks);
    add(table.old_claims);
    add(table.sources);
  }
  add(manifest.keyed_writes);
  add(manifest.unkeyed_writes);
  add(manifest.deleted_versions);
  return files;
}

void add_held_files(const std::vector<HoldRecord>& holds, std::vector<CheckpointFile>& files) {
  if (holds.empty()) return;
  std::set<std::string> named;
  for (const CheckpointFile& file : files) named.insert(file.name);
  for (const HoldRecord& hold : holds) {
    for (const CheckpointFile& file : hold.state.files) {
      if (named.insert(file.name).second) files.push_back(file);
    }
  }
}

class Saver {
 public:
  Saver(const FrozenContents& frozen, std::string_view unique)
      : frozen_(frozen), disk_(frozen.home->env.disk), folder_(frozen.home->folder), unique_(unique) {}

  Result<SavedContents> run() {
    Result<SavedContents> saved = save_all();
    if (!saved) {
      TH_PROBE("partition_checkpoint_failed");
      for (const std::string& name : created_) {
        if (!disk_.remove(folder_ + "/" + name)) log::warn("could not remove {}/{}", folder_, name);
      }
      return saved;
    }
    for (auto& [block, name] : written_) block->moved_to_file(std::move(name));
    return saved;
  }

 private:
  Result<SavedContents> save_all() {
    Manifest manifest = TH_TRY(save_state(frozen_));
    Checkpoint checkpoint{frozen_.index, files_of(manifest)};
    for (const auto& [backup, hold] : frozen_.holds.by_backup())
      manifest.holds.push_back({backup, hold.until_us, TH_TRY(save_hold(hold))});
    add_held_files(manifest.holds, checkpoint.files);
    Meta meta{.manifest = encode(manifest)};
    if (const Bytes& bytes = *meta.manifest; bytes.size() > kMostInlineBytes) {
      checkpoint.files.push_back({TH_TRY(create("manifest", bytes)), bytes.size(), checksum(bytes)});
      meta.manifest.reset();
    }
    checkpoint.meta = encode(meta);
    if (!created_.empty()) TH_TRY(disk_.sync_folder(folder_));
    return SavedContents{std::move(checkpoint), std::move(manifest.holds)};
  }

  Result<Checkpoint> save_hold(const Holds::Hold& hold) {
    if (const auto* saved = std::get_if<std::shared_ptr<const Checkpoint>>(&hold.state)) return **saved;
    const FrozenContents& frozen = *std::get<std::shared_ptr<const FrozenContents>>(hold.state);
    return checkpoint_of(TH_TRY(save_state(frozen)), frozen.index);
  }

  Result<Manifest> save_state(const FrozenContents& frozen) {
    Manifest manifest{.dropped = frozen.dropped, .write_clock_us = frozen.write_clock_us, .restored = frozen.restored};
    for (const auto& [id, version, layout, floor, old_claims, sources, has_plain_rows, emptied, first] :
         frozen.tables) {
      manifest.tables.push_back({id, version, layout->shape->schema, TH_TRY(save_blocks(*layout)), floor});
      if (old_claims) manifest.tables.back().old_claims = TH_TRY(save_blocks(*old_claims));
      if (sources) manifest.tables.back().sources = TH_TRY(save_blocks(*sources));
      manifest.tables.back().has_plain_rows = has_plain_rows;
      manifest.tables.back().emptied = emptied;
      manifest.tables.back().first_generation = first;
    }
    manifest.keyed_writes = TH_TRY(save_blocks(*frozen.keyed_writes));
    manifest.unkeyed_writes = TH_TRY(save_blocks(*frozen.unkeyed_writes));
    manifest.deleted_versions = TH_TRY(save_blocks(*frozen.deleted_versions));
    return manifest;
  }

  Result<std::vector<BlockRecord>> save_blocks(const rows::Layout& layout) {
    std::vector<BlockRecord> records;
    for (const rows::Segment& segment : layout.segments) {
      const rows::Block& block = *segment.block;
      BlockRecord record{block.file_name(), block.summary()};
      if (record.file_name.empty()) {
        if (!written_.contains(&block)) {
          const std::shared_ptr<const Bytes> image = TH_TRY(block.unsaved_image());
          written_[&block] = TH_TRY(create("block", *image));
        }
        record.file_name = written_.at(&block);
      }
      if (segment.dead) record.dead_stretches = segment.dead->stretches();
      records.push_back(std::move(record));
    }
    return records;
  }

  Result<std::string> create(std::string_view extension, std::string_view bytes) {
    if (created_.empty()) TH_TRY(disk_.make_folder(folder_));
    const std::string& name = created_.emplace_back(fmt::format("{}-{}.{}", unique_, created_.size(), extension));
    const auto file = TH_TRY(disk_.open(folder_ + "/" + name, FileSystem::Mode::create));
    TH_TRY(file->write(0, bytes));
    TH_TRY(file->sync());
    return name;
  }

  const FrozenContents& frozen_;
  FileSystem& disk_;
  const std::string& folder_;
  std::string_view unique_;
  std::vector<std::string> created_;
  absl::flat_hash_map<const rows::Block*, std::string> written_;
};

std::unexpected<Error> damaged(std::string_view folder, std::string_view what) {
  return fail(Code::corrupt, "bad_checkpoint", "the checkpoint in {} is damaged: {}", folder, what);
}

// `present` are the sorted names in the folder.
Result<rows::Table> load_table(const std::shared_ptr<const rows::BlockHome>& home,
                               std::shared_ptr<const rows::Shape> shape, std::vector<BlockRecord> records,
                               const std::vector<std::string>& present) {
  std::vector<rows::Segment> segments;
  for (BlockRecord& record : records) {
    if (!std::ranges::binary_search(present, record.file_name))
      return damaged(home->folder, record.file_name + " is missing");
    const auto dead = check_block(record.summary, record.dead_stretches, *shape);
    if (!dead) return damaged(home->folder, "the summary of " + record.file_name);
    segments.push_back(
        {std::make_shared<const rows::Block>(home, shape, std::move(record.summary), std::move(record.file_name)),
         *dead});
  }
  return rows::Table(home, std::move(shape), std::move(segments));
}

}  // namespace

CheckpointFile file_of(const BlockRecord& block) {
  return {block.file_name, block.summary.size_bytes, block.summary.sum};
}

Checkpoint checkpoint_of(const Manifest& manifest, LogIndex index) {
  return {index, files_of(manifest), encode(Meta{.manifest = encode(manifest)})};
}

Result<Manifest> read_manifest(const Checkpoint& checkpoint, const std::string& folder,
                               absl::FunctionRef<Result<Bytes>(const CheckpointFile&)> read) {
  if (checkpoint.meta.empty()) return Manifest();
  const Meta meta = TH_TRY(decode_versioned<Meta>(checkpoint.meta, folder));
  if (meta.manifest) return decode<Manifest>(*meta.manifest);
  const auto file =
      std::ranges::find_if(checkpoint.files, [](const CheckpointFile& one) { return one.name.ends_with(".manifest"); });
  if (file == checkpoint.files.end()) return damaged(folder, "it names no manifest");
  return decode<Manifest>(TH_TRY(read(*file)));
}

Result<Manifest> read_manifest(FileSystem& disk, const std::string& folder, const Checkpoint& checkpoint) {
  return read_manifest(checkpoint, folder, [&](const CheckpointFile& file) -> Result<Bytes> {
    auto bytes = read_file(disk, folder + "/" + file.name);
    if (!bytes && !only_unreadable(bytes.error())) return damaged(folder, bytes.error().detail);
    if (bytes && checksum(*bytes) != file.sum) return damaged(folder, file.name);
    return bytes;
  });
}

std::optional<rows::DeadRows> check_block(const rows::BlockSummary& summary,
                                          const std::vector<std::uint32_t>& dead_stretches, const rows::Shape& shape) {
  auto dead = std::make_shared<rows::RowSet>();
  if (!rows::plausible(summary, shape) || !dead->add_stretches(dead_stretches, summary.rows) ||
      dead->size() == summary.rows) {
    return std::nullopt;
  }
  return dead->size() > 0 ? rows::DeadRows(std::move(dead)) : rows::DeadRows();
}

FrozenContents::FrozenContents(Contents& contents, LogIndex applied)
    : index(applied),
      home(contents.home),
      dropped(contents.dropped.begin(), contents.dropped.end()),
      write_clock_us(contents.writes.clock_us()),
      restored(contents.restored),
      holds(contents.holds) {
  contents.for_each_table([](rows::Table& table) { table.seal(); });
  for (const auto& [id, table] : contents.tables.all()) {
    tables.push_back({id, table.version, table.rows.version().layout, table.floor,
                      table.old_claims ? table.old_claims->table().version().layout : nullptr,
                      table.sources ? table.sources->table().version().layout : nullptr, table.has_plain_rows,
                      table.emptied, table.first_generation});
  }
  keyed_writes = contents.writes.keyed().version().layout;
  unkeyed_writes = contents.writes.unkeyed().version().layout;
  deleted_versions = contents.deleted.table().version().layout;
}

Result<SavedContents> save_contents(const FrozenContents& frozen, std::string_view unique) {
  return Saver(frozen, unique).run();
}

Result<Contents> load_contents(const Checkpoint& checkpoint, const std::shared_ptr<const rows::BlockHome>& home,
                               const std::shared_ptr<rows::Shapes>& shapes) {
  Manifest manifest = TH_TRY(read_manifest(home->env.disk, home->folder, checkpoint));
  const auto present = checkpoint.meta.empty() ? std::vector<std::string>() : TH_TRY(home->env.disk.list(home->folder));
  const auto write_shape = WriteMemory::shape(*shapes);
  rows::Table keyed = TH_TRY(load_table(home, write_shape, std::move(manifest.keyed_writes), present));
  rows::Table unkeyed = TH_TRY(load_table(home, write_shape, std::move(manifest.unkeyed_writes), present));
  rows::Table deleted =
      TH_TRY(load_table(home, DeletedVersions::shape(*shapes), std::move(manifest.deleted_versions), present));
  Contents contents{.home = home,
                    .shapes = shapes,
                    .dropped = {manifest.dropped.begin(), manifest.dropped.end()},
                    .writes = {std::move(keyed), std::move(unkeyed), manifest.write_clock_us},
                    .deleted = DeletedVersions(std::move(deleted)),
                    .restored = std::move(manifest.restored),
                    .holds = Holds(std::move(manifest.holds))};
  for (TableRecord& record : manifest.tables) {
    if (!record.id || !validate(record.schema)) return damaged(home->folder, "a table's schema");
    rows::Table table =
        TH_TRY(load_table(home, shapes->get(record.id, record.schema), std::move(record.blocks), present));
    Contents::UserTable user{record.version, std::move(table), record.floor};
    user.has_plain_rows = record.has_plain_rows;
    user.emptied = record.emptied;
    user.first_generation = record.first_generation;
    if (!record.old_claims.empty()) {
      user.old_claims = std::make_unique<OldClaims>(
          TH_TRY(load_table(home, OldClaims::shape(*shapes), std::move(record.old_claims), present)));
    }
    if (!record.sources.empty()) {
      user.sources = std::make_unique<SourceTable>(
          TH_TRY(load_table(home, SourceTable::shape(*shapes), std::move(record.sources), present)));
    }
    contents.tables.add(record.id, std::move(user));
  }
  return contents;
}

}  // namespace th
