#pragma once

#include <wabt/ir.h>

#include "base/result.h"

namespace th {

enum class ImportUse : std::uint8_t {
  outside_turns,
  anywhere_in_turns,
  cells_and_emits,  // It needs to know how far the turn has got.
};

ImportUse use_of_import(std::string_view name);

// Refuses a valid Wasm module that does not fit the guest ABI or that needs what the sandbox does not offer.
Result<> check_module(const wabt::Module& module);

// The name by which runtime/glue.c calls this export, or nothing for one that the runtime never uses.
std::string_view internal_export_name(std::string_view name);

// A module's text cut short and reduced to printable ASCII, for messages.
std::string printable(std::string_view text);

}  // namespace th
