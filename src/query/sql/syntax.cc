#include "query/sql/syntax.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <pg_query.h>

#include <map>
#include <mutex>

#include "ingest/formats/bad_input.h"
#include "query/sql/refusal.h"
#include "query/sql/select_reader.h"

namespace th::query {
namespace {

using parse_tree::Tree;

constexpr std::size_t kMostKeptShapes = 256;  // A usual one takes 5 KiB, and the largest 1 MiB.

// Names the constant or the name, where the parser names its parameter or its stand-in.
std::unexpected<Error> explain(std::string message, const Lifted& text) {
  const std::size_t sign = message.find("near \"$");
  std::uint32_t parameter = 0;
  if (sign != std::string::npos && absl::SimpleAtoi(message.substr(sign + 7, message.size() - sign - 8), &parameter) &&
      !text.literals_of(parameter).empty())
    message.replace(sign + 5, std::string::npos, quoted_text(text.literals_of(parameter)[0].text));
  if (const std::size_t quote = message.find("near \"\""); quote != std::string::npos) {
    if (const auto name = text.name_behind(message.substr(quote + 7, message.size() - quote - 9)))
      message.replace(quote + 5, std::string::npos, quoted_text(*name));
  }
  return bad_sql("{}", message);
}

// So the parser gets to see none of its other hundred kinds of statement.
Result<> check_start(const std::string& shape) {
  const std::string start =
      absl::AsciiStrToLower(shape.substr(std::min(shape.find_first_not_of(" ("), shape.size()), 20));
  const std::string word = start.substr(0, start.find_first_not_of("abcdefghijklmnopqrstuvwxyz"));
  if (word == "select" || word == "with" || word == "values" || word == "table" || word == "explain") return {};
  if (word.empty()) return bad_sql("it must start with SELECT");
  return unsupported(fmt::format("a statement other than SELECT ({})", absl::AsciiStrToUpper(word)));
}

Result<Statement::Parsed> parse_shape(const Lifted& text) {
  TH_TRY(check_start(text.shape()));
  const PgQueryParseResult parsed = pg_query_parse(text.shape_with_stand_ins().c_str());
  const absl::Cleanup free_parsed = [&parsed] { pg_query_free_parse_result(parsed); };
  if (parsed.error != nullptr) return explain(parsed.error->message, text);
  const auto restore_name = [&text](int /*depth*/, Tree::parse_event_t /*event*/, Tree& value) {
    if (value.is_string()) value = text.name_behind(value.get<std::string>()).value_or(value);
    return true;
  };
  const Tree tree = Tree::parse(parsed.parse_tree, restore_name, /*allow_exceptions=*/false);
  if (tree.is_discarded()) return bad_sql("it cannot be read as a SELECT");
  return parse_tree::read_statement(tree.at("stmts").at(0).at("stmt"));
}

}  // namespace

Result<Statement> parse(std::string_view sql, Parameters parameters) {
  static std::mutex mutex;
  static auto* const kept = new std::map<std::string, std::shared_ptr<const Statement::Parsed>>;
  Statement statement{TH_TRY(Lifted::from(sql, parameters))};
  std::unique_lock lock(mutex);
  if (const auto found = kept->find(statement.text.shape()); found != kept->end()) statement.parsed = found->second;
  lock.unlock();
  if (statement.parsed) return statement;
  statement.parsed = std::make_shared<const Statement::Parsed>(TH_TRY(parse_shape(statement.text)));
  lock.lock();
  if (kept->size() == kMostKeptShapes) kept->clear();
  kept->emplace(statement.text.shape(), statement.parsed);
  return statement;
}

}  // namespace th::query
