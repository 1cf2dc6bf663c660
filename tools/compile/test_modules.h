#pragma once

#include <wabt/binary-writer.h>
#include <wabt/ir.h>
#include <wabt/stream.h>
#include <wabt/wast-lexer.h>
#include <wabt/wast-parser.h>

#include "base/check.h"
#include "base/result.h"

namespace th {

inline Bytes assemble(const std::string& text) {
  wabt::Features features;
  features.EnableAll();
  features.disable_compact_imports();
  wabt::Errors errors;
  wabt::WastParseOptions options(features);
  std::unique_ptr<wabt::Module> module;
  const auto lexer = wabt::WastLexer::CreateBufferLexer("", text.data(), text.size(), &errors);
  TH_CHECK(wabt::Succeeded(wabt::ParseWatModule(lexer.get(), &module, &errors, &options)));
  wabt::MemoryStream stream;
  TH_CHECK(wabt::Succeeded(wabt::WriteBinaryModule(&stream, module.get(), {features, true, false, true})));
  return {stream.output_buffer().data.begin(), stream.output_buffer().data.end()};
}

// A service with one route and one stage, whose per-partition function runs `body` and outputs the i64 at address 0.
inline Bytes service(std::string_view definitions, std::string_view body = "") {
  return assemble(fmt::format(R"((module
      (import "tallyhost" "output" (func $output (param i32 i32)))
      {}
      (memory 1 2)
      (data (i32.const 100) "\04\01\01\02\03GET\01/\01\02\01s\01\01\01t\01\01\01t")
      (func (export "th_alloc") (param i32) (result i32) (i32.const 1000))
      (func (export "th_manifest") (call $output (i32.const 100) (i32.const 22)))
      (func (export "th_handle") (export "th_reduce") (param i32 i32 i32))
      (func (export "th_partition") (param i32 i32 i32) {} (call $output (i32.const 0) (i32.const 8)))))",
                              definitions, body));
}

}  // namespace th
