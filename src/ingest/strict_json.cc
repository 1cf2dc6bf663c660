#include "ingest/strict_json.h"

#include <set>
#include <vector>

#include "ingest/bad_input.h"

namespace th {

Result<nlohmann::ordered_json> parse_strict_json(std::string_view text, int deepest) {
  using Json = nlohmann::ordered_json;
  if (text.contains('\0')) return bad_value("is not JSON: it has a zero byte");
  Result<> sound;
  std::vector<std::set<std::string>> names;  // Of each object that is open.
  const auto watch = [&](int depth, Json::parse_event_t event, Json& parsed) {
    if (sound && depth > deepest) sound = bad_value("must be a JSON object of at most {} levels", deepest);
    if (!sound) return false;
    if (event == Json::parse_event_t::object_start) names.emplace_back();
    if (event == Json::parse_event_t::object_end) names.pop_back();
    if (event == Json::parse_event_t::key && !names.back().insert(parsed.get<std::string>()).second)
      sound = bad_value("names {} twice", quoted_text(parsed.get<std::string>()));
    return sound.has_value();
  };
  try {
    Json json = Json::parse(text, watch);
    TH_TRY(sound);
    return json;
  } catch (const Json::exception& error) {
    const std::string_view message = error.what();
    return bad_value("is not JSON:{}", message.substr(message.find(']') + 1, 200));
  }
}

}  // namespace th
