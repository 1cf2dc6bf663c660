#include "ingest/formats/strict_json.h"

#include <set>
#include <vector>

#include "ingest/formats/bad_input.h"

namespace th {
namespace {

using Json = nlohmann::ordered_json;

// Json searches an object's fields for each new one.
constexpr std::size_t kMostFields = 64;

// Checks a text in one pass that builds nothing. The library's own hook for this takes quadratic time.
class ShapeCheck final : public Json::json_sax_t {
 public:
  explicit ShapeCheck(int deepest) : deepest_(deepest) {}

  const Result<>& verdict() const { return verdict_; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_object(std::size_t /*size*/) override { return open(); }
  bool end_object() override { return close(); }
  bool start_array(std::size_t /*size*/) override { return open(); }
  bool end_array() override { return close(); }

  bool key(string_t& name) override {
    if (!names_.back().insert(name).second) return refuse(bad_value("names {} twice", quoted_text(name)));
    return names_.back().size() <= kMostFields ||
           refuse(bad_value("has an object of more than {} fields", kMostFields));
  }

  bool parse_error(std::size_t /*at*/, const std::string& /*token*/, const Json::exception& error) override {
    const std::string_view message = error.what();
    return refuse(bad_value("is not JSON:{}", message.substr(message.find(']') + 1, 200)));
  }

 private:
  bool open() {
    names_.emplace_back();
    return std::ssize(names_) <= deepest_ || refuse(bad_value("must be a JSON object of at most {} levels", deepest_));
  }

  bool close() {
    names_.pop_back();
    return true;
  }

  bool refuse(std::unexpected<Error> error) {
    verdict_ = std::move(error);
    return false;
  }

  int deepest_;
  std::vector<std::set<std::string>> names_;  // Of each object or array that is open.
  Result<> verdict_;
};

}  // namespace

Result<Json> parse_strict_json(std::string_view text, int deepest) {
  if (text.contains('\0')) return bad_value("is not JSON: it has a zero byte");
  ShapeCheck check(deepest);
  Json::sax_parse(text, &check);
  TH_TRY(check.verdict());
  return Json::parse(text);
}

}  // namespace th
