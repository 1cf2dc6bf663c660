#pragma once

// For tests and benchmarks: one node's store on a fake machine, with this rig in the place of the replica.

#include <set>

#include "base/codec.h"
#include "fake/world.h"
#include "partition/commands.h"
#include "partition/partition.h"
#include "rows/column/row_batch.h"
#include "tallyhost/abi/chunk.h"

namespace th::rig {

// A Value that owns its string. Floats compare by their bits.
struct Real {
  std::int64_t bits = 0;
  static Real of(double value) { return {std::bit_cast<std::int64_t>(value)}; }
  double value() const { return std::bit_cast<double>(bits); }
  auto operator<=>(const Real&) const = default;
};
using Cell = std::variant<std::monostate, std::int64_t, Real, std::string>;
using Row = std::vector<Cell>;
using Rows = std::vector<Row>;

inline Bytes batch_of(const Schema& schema, const Rows& rows) {
  RowBatchBuilder builder(schema);
  for (const Row& row : rows) {
    std::vector<Value> values;
    for (const Cell& cell : row) {
      values.push_back(std::visit(
          Overloaded{[](Real real) { return Value(real.value()); }, [](const auto& other) { return Value(other); }},
          cell));
    }
    builder.append(values);
  }
  return std::move(builder).finish();
}

// A guest's buffer.
class ChunkBuffer {
 public:
  explicit ChunkBuffer(std::size_t columns)
      : lines_(abi::chunk_buffer_bytes(static_cast<std::uint32_t>(columns)) / sizeof(Line)) {}

  std::span<std::byte> bytes() { return std::as_writable_bytes(std::span(lines_)); }

  // Checks the promises of tallyhost/abi/chunk.h as it goes.
  Cell cell(std::size_t column, ColumnType type, std::uint32_t row) {
    const auto header = at<abi::ChunkColumn>(0, column);
    const bool null = header.nulls != 0 && at<std::uint8_t>(header.nulls, row) != 0;
    const std::int64_t number = type == ColumnType::boolean  ? at<std::uint8_t>(header.values, row)
                                : type == ColumnType::string ? at<std::uint16_t>(header.values, row)
                                : type == ColumnType::int32  ? at<std::int32_t>(header.values, row)
                                                             : at<std::int64_t>(header.values, row);
    TH_CHECK(!null || number == 0);
    if (null) return {};
    if (type == ColumnType::string) return text(header, static_cast<std::uint32_t>(number));
    return type == ColumnType::float64 ? Cell(Real{number}) : Cell(number);
  }

  bool has_distinct_codes(std::size_t column) {
    const auto header = at<abi::ChunkColumn>(0, column);
    std::set<std::string> texts;
    for (std::uint32_t code = 0; code < header.codes; ++code) texts.insert(text(header, code));
    return texts.size() == header.codes;
  }

 private:
  struct alignas(abi::kChunkAlignment) Line {
    std::array<char, abi::kChunkAlignment> bytes;
  };

  template <class T>
  T at(std::uint32_t offset, std::size_t index) {
    TH_CHECK(offset % abi::kChunkAlignment == 0 && offset + (index + 1) * sizeof(T) <= bytes().size());
    T value;
    std::memcpy(&value, &bytes()[offset + index * sizeof(T)], sizeof value);
    return value;
  }

  std::string text(const abi::ChunkColumn& header, std::uint32_t code) {
    const auto begin = at<std::uint32_t>(header.bounds, code);
    const auto end = at<std::uint32_t>(header.bounds, code + 1);
    TH_CHECK(code < header.codes && begin <= end && end <= bytes().size());
    return {reinterpret_cast<const char*>(bytes().data()) + begin, end - begin};
  }

  std::vector<Line> lines_;
};

// The rest of an open scan.
inline Result<Rows> drain(Scanner& scanner, const ScanSpec& spec, const Schema& schema) {
  ChunkBuffer buffer(spec.columns.size());
  Rows rows;
  while (const std::uint32_t count = TH_TRY(scanner.next(buffer.bytes()))) {
    TH_CHECK(count <= abi::kChunkRows);
    rows.resize(rows.size() + count);
    for (std::size_t column = 0; column < spec.columns.size(); ++column) {
      TH_CHECK(buffer.has_distinct_codes(column));
      const ColumnType type = schema.find(spec.columns[column])->type;
      for (std::uint32_t row = 0; row < count; ++row)
        rows[rows.size() - count + row].push_back(buffer.cell(column, type, row));
    }
  }
  return rows;
}

inline Result<Rows> scan(const PartitionVersion& version, const ScanSpec& spec, const Schema& schema,
                         const abi::Values* keys = nullptr) {
  Scanner scanner(spec);
  Scanner::Upcoming upcoming{&version};
  if (const auto* integers = std::get_if<std::vector<std::int64_t>>(keys)) upcoming.keys = *integers;
  scanner.prefetch({&upcoming, 1});
  TH_TRY(scanner.open(version, keys));
  return drain(scanner, spec, schema);
}

inline Env on_other_disk(const Env& env, FileSystem& disk) {
  return {env.self, env.limits,      env.loop,       env.executor, env.network,
          disk,     env.boot_memory, env.key_values, env.compiler, env.metrics};
}

struct RecordingHost final : StateMachine::Host {
  void request_checkpoint() override { wants_checkpoint = true; }
  void report_damage(const Error& cause) override { damage.push_back(cause); }

  std::atomic<bool> wants_checkpoint = false;
  std::vector<Error> damage;
};

// One partition, with the duties that state_machine.h gives its replica.
class Replica {
 public:
  Replica(Env& env, PartitionStore& store, std::string folder)
      : disk_(env.disk), folder_(std::move(folder)), partition_(store.make(folder_, host_)) {}

  Partition& partition() { return *partition_; }
  RecordingHost& host() { return *host_; }
  const Checkpoint& stored() const { return stored_; }
  std::string path(const CheckpointFile& file) const { return folder_ + "/" + file.name; }

  // The outer error is a local fault.
  Result<Result<WriteOutcome>> try_apply(const PartitionCommand& command) {
    const Bytes bytes = encode(command);
    const Command entry{partition_->version()->index().next(), bytes};
    return decode<Result<WriteOutcome>>(TH_TRY(partition_->apply({&entry, 1})).at(0));
  }
  Result<WriteOutcome> apply(const PartitionCommand& command) { return try_apply(command).value(); }

  Fn<Result<Checkpoint>()> freeze() {
    host_->wants_checkpoint = false;
    return partition_->freeze(StateMachine::Purpose::restart);
  }
  Result<> store(Fn<Result<Checkpoint>()> job) {
    const Checkpoint old = std::exchange(stored_, TH_TRY(job()));
    for (const CheckpointFile& file : old.files) {
      if (!names(file.name)) TH_TRY(disk_.remove(path(file)));
    }
    return {};
  }
  Result<> checkpoint() { return store(freeze()); }

  Result<> restore(Checkpoint checkpoint) {
    stored_ = std::move(checkpoint);
    for (const std::string& name : TH_TRY(disk_.list(folder_))) {
      if (!names(name) && !name.ends_with(kDerivedSuffix)) TH_TRY(disk_.remove(folder_ + "/" + name));
    }
    return partition_->restore(stored_);
  }

  // Takes a peer's latest checkpoint.
  Result<> install(Replica& peer) {
    TH_TRY(disk_.make_folder(folder_));
    for (const CheckpointFile& file : peer.stored_.files) {
      TH_TRY(write_file(disk_, path(file), TH_TRY(read_file(peer.disk_, peer.path(file)))));
    }
    return restore(peer.stored_);
  }

 private:
  bool names(const std::string& name) const {
    return std::ranges::count(stored_.files, name, &CheckpointFile::name) > 0;
  }

  FileSystem& disk_;
  std::string folder_;
  std::shared_ptr<RecordingHost> host_ = std::make_shared<RecordingHost>();
  std::shared_ptr<Partition> partition_;
  Checkpoint stored_;
};

}  // namespace th::rig
