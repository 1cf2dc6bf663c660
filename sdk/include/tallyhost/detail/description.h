#pragma once

// Collects a stage's entry in the manifest. Its functions are no templates, so they are compiled once: see service.h.

#include <algorithm>
#include <initializer_list>
#include <string_view>
#include <vector>

#include "tallyhost/column.h"

namespace tallyhost::detail {

using Turn = void (*)();

enum class InputKind : std::uint8_t { row, group, rows, groups, lookup };

struct InputColumn {
  const ColumnEntry* entry;
  bool is_partition;
};

struct Description {
  [[gnu::noinline]] void add_input(InputKind kind, std::initializer_list<InputColumn> columns) {
    abi::Input& input = stage.inputs.emplace_back();
    input.table = columns.begin()->entry->table;
    input.grouped = kind == InputKind::group || kind == InputKind::groups;
    input.looked_up = kind == InputKind::lookup;
    for (const auto& [entry, is_partition] : columns) {
      input.columns.push_back(entry->use());
      if (!is_partition) continue;
      // In a Row, the partition column changes places with the first, so that a LocalTop knows where to find it.
      if (kind == InputKind::row && input.assumed_partition_columns.empty())
        std::swap(input.columns.front(), input.columns.back());
      input.assumed_partition_columns.emplace_back(entry->name);
    }
  }

  // Call it after the last add_input().
  [[gnu::noinline]] void set_shape(std::string_view name, abi::Shape shape) {
    stage.name = name;
    stage.shape = shape;
    for (abi::Input& input : stage.inputs) input.keys_ascend = shape == abi::Shape::key && stage.inputs.size() > 1;
  }

  [[gnu::noinline]] abi::TallyLayout& add_tally(std::string_view name) {
    abi::TallyLayout& layout = stage.tallies.emplace_back();
    layout.name = name;
    return layout;
  }
  // To the last tally.
  [[gnu::noinline]] void add_measure(abi::ColumnHeader column) { stage.tallies.back().columns.push_back(column); }
  [[gnu::noinline]] void add_turn(Turn turn) { turns.push_back(turn); }

  abi::Stage stage;
  std::vector<Turn> turns;
};

}  // namespace tallyhost::detail
