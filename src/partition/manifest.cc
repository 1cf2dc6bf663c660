#include "partition/manifest.h"

#include "base/check.h"
#include "base/codec.h"
#include "base/hash.h"
#include "base/log.h"

namespace th {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::size_t kMostInlineBytes = 4_KiB;

struct BlockRecord {
  std::string file_name;
  rows::BlockSummary summary;
  std::vector<std::uint32_t> dead_stretches;
};

struct TableRecord {
  TableId id;
  std::uint64_t version = 0;
  Schema schema;
  std::vector<BlockRecord> blocks;
};

struct Manifest {
  std::vector<TableRecord> tables;
  std::vector<TableId> dropped;
  std::int64_t write_clock_us = 0;
  std::vector<BlockRecord> keyed_writes;
  std::vector<BlockRecord> unkeyed_writes;
};

// Checkpoint::meta. A manifest that is too large for the log is one of the checkpoint's files instead.
struct Meta {
  std::uint32_t format = kFormat;
  std::optional<Bytes> manifest;
};

class Saver {
 public:
  Saver(const FrozenContents& frozen, std::string_view unique)
      : frozen_(frozen), disk_(frozen.home->env.disk), folder_(frozen.home->folder), unique_(unique) {}

  Result<Checkpoint> run() {
    Checkpoint checkpoint{.index = frozen_.index};
    if (const auto saved = save_all(checkpoint); !saved) {
      TH_PROBE("partition_checkpoint_failed");
      for (const std::string& name : created_) {
        if (!disk_.remove(folder_ + "/" + name)) log::warn("could not remove {}/{}", folder_, name);
      }
      return std::unexpected(saved.error());
    }
    for (auto& [block, name] : written_) block->moved_to_file(std::move(name));
    return checkpoint;
  }

 private:
  Result<> save_all(Checkpoint& checkpoint) {
    Manifest manifest{.dropped = frozen_.dropped, .write_clock_us = frozen_.write_clock_us};
    for (const auto& [id, version, layout] : frozen_.tables) {
      manifest.tables.push_back({id, version, layout->shape->schema, TH_TRY(save_blocks(*layout, checkpoint))});
    }
    manifest.keyed_writes = TH_TRY(save_blocks(*frozen_.keyed_writes, checkpoint));
    manifest.unkeyed_writes = TH_TRY(save_blocks(*frozen_.unkeyed_writes, checkpoint));
    Meta meta{.manifest = encode(manifest)};
    if (const Bytes& bytes = *meta.manifest; bytes.size() > kMostInlineBytes) {
      checkpoint.files.push_back({TH_TRY(create("manifest", bytes)), bytes.size(), checksum(bytes)});
      meta.manifest.reset();
    }
    checkpoint.meta = encode(meta);
    return created_.empty() ? Result<>() : disk_.sync_folder(folder_);
  }

  Result<std::vector<BlockRecord>> save_blocks(const rows::Layout& layout, Checkpoint& checkpoint) {
    std::vector<BlockRecord> records;
    for (const rows::Segment& segment : layout.segments) {
      const rows::Block& block = *segment.block;
      BlockRecord record{block.file_name(), block.summary()};
      if (record.file_name.empty()) {
        record.file_name = TH_TRY(create("block", *block.image()));
        written_.emplace_back(&block, record.file_name);
      }
      if (segment.dead) record.dead_stretches = segment.dead->stretches();
      checkpoint.files.push_back({record.file_name, record.summary.size_bytes, record.summary.sum});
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
  std::vector<std::pair<const rows::Block*, std::string>> written_;
};

std::unexpected<Error> damaged(const rows::BlockHome& home, std::string_view what) {
  return fail(Code::corrupt, "bad_checkpoint", "the checkpoint in {} is damaged: {}", home.folder, what);
}

Result<Manifest> read_manifest(const Checkpoint& checkpoint, const rows::BlockHome& home) {
  if (checkpoint.meta.empty()) return Manifest();
  const Meta meta = TH_TRY(decode<Meta>(checkpoint.meta));
  if (meta.format > kFormat) {
    return fail(Code::failed, "newer_format", "{} has format {}, and this release reads up to {}", home.folder,
                meta.format, kFormat);
  }
  if (meta.manifest) return decode<Manifest>(*meta.manifest);
  const auto file =
      std::ranges::find_if(checkpoint.files, [](const CheckpointFile& one) { return one.name.ends_with(".manifest"); });
  if (file == checkpoint.files.end()) return damaged(home, "it names no manifest");
  const auto bytes = read_file(home.env.disk, home.folder + "/" + file->name);
  if (!bytes) return damaged(home, bytes.error().detail);
  if (checksum(*bytes) != file->sum) return damaged(home, file->name);
  return decode<Manifest>(*bytes);
}

// `present` are the sorted names in the folder.
Result<rows::Table> load_table(const std::shared_ptr<const rows::BlockHome>& home,
                               std::shared_ptr<const rows::Shape> shape, std::vector<BlockRecord> records,
                               const std::vector<std::string>& present) {
  std::vector<rows::Segment> segments;
  for (BlockRecord& record : records) {
    if (!std::ranges::binary_search(present, record.file_name)) return damaged(*home, record.file_name + " is missing");
    auto dead = std::make_shared<rows::RowSet>();
    if (!rows::plausible(record.summary, *shape) || !dead->add_stretches(record.dead_stretches, record.summary.rows) ||
        dead->size() == record.summary.rows) {
      return damaged(*home, "the summary of " + record.file_name);
    }
    segments.push_back(
        {std::make_shared<const rows::Block>(home, shape, std::move(record.summary), std::move(record.file_name)),
         dead->size() > 0 ? dead : nullptr});
  }
  return rows::Table(home, std::move(shape), std::move(segments));
}

}  // namespace

FrozenContents::FrozenContents(Contents& contents, LogIndex applied)
    : index(applied),
      home(contents.home),
      dropped(contents.dropped.begin(), contents.dropped.end()),
      write_clock_us(contents.writes.clock_us()) {
  contents.for_each_table([](rows::Table& table) { table.seal(); });
  for (const auto& [id, table] : contents.tables) tables.push_back({id, table.version, table.rows.version().layout});
  keyed_writes = contents.writes.keyed().version().layout;
  unkeyed_writes = contents.writes.unkeyed().version().layout;
}

Result<Checkpoint> save_contents(const FrozenContents& frozen, std::string_view unique) {
  return Saver(frozen, unique).run();
}

Result<Contents> load_contents(const Checkpoint& checkpoint, const std::shared_ptr<const rows::BlockHome>& home,
                               const std::shared_ptr<rows::Shapes>& shapes) {
  Manifest manifest = TH_TRY(read_manifest(checkpoint, *home));
  const auto present = checkpoint.meta.empty() ? std::vector<std::string>() : TH_TRY(home->env.disk.list(home->folder));
  const auto write_shape = WriteMemory::shape(*shapes);
  rows::Table keyed = TH_TRY(load_table(home, write_shape, std::move(manifest.keyed_writes), present));
  rows::Table unkeyed = TH_TRY(load_table(home, write_shape, std::move(manifest.unkeyed_writes), present));
  Contents contents{.home = home,
                    .shapes = shapes,
                    .dropped = {manifest.dropped.begin(), manifest.dropped.end()},
                    .writes = {std::move(keyed), std::move(unkeyed), manifest.write_clock_us}};
  for (TableRecord& record : manifest.tables) {
    if (!record.id || !validate(record.schema)) return damaged(*home, "a table's schema");
    rows::Table table =
        TH_TRY(load_table(home, shapes->get(record.id, record.schema), std::move(record.blocks), present));
    contents.tables.emplace(record.id, Contents::UserTable{record.version, std::move(table)});
  }
  return contents;
}

}  // namespace th
