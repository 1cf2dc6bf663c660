#include "cli/load/old_texts.h"

#include <nlohmann/json.hpp>

#include "ingest/row_search.h"

namespace th::load {
namespace {

// Each look may cost a scan of one partition key's rows.
constexpr std::size_t kMostLooks = 32;
// Each nullable column at the table's end may be a new one, so those readings share these.
constexpr std::size_t kMostNarrowerLooks = 256;
constexpr std::size_t kFewestLooks = 4;

Result<Survey> survey_to_end(const Schema& schema, Format format, const ReadOptions& options, std::string_view piece,
                             NarrowerRuns narrower, std::optional<OldTexts::LastRow>& end) {
  std::vector<Value> values;
  std::vector<std::string> texts(schema.columns.size());
  std::vector<std::uint8_t> given;
  RowRun before;
  RowSink keep = [&](const ReadRow& row) {
    if (!values.empty()) narrower.append(values);
    values.assign(row.values.begin(), row.values.end());
    given.assign(row.given.begin(), row.given.end());
    for (std::size_t at = 0; at < values.size(); ++at) {
      if (const auto* text = std::get_if<std::string_view>(&values[at]))
        values[at] = std::string_view(texts[at] = *text);
    }
    before = row.numbered_after.value_or(RowRun());
  };
  Survey survey = TH_TRY(survey_rows(schema, format, options, piece, keep));
  OldTexts::LastRow last{.before = {before}, .whole = {survey.run}};
  std::ranges::copy(narrower.runs(), std::back_inserter(last.before));
  if (!values.empty()) narrower.append(values);
  std::ranges::copy(narrower.runs(), std::back_inserter(last.whole));
  std::vector<std::string> fields;
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  for (std::size_t at = 0; at < values.size(); ++at) {
    const bool filled_in = numbering && (at == numbering->row || at == numbering->digest) && given[at] == 0;
    if (values[at] != Value() && !filled_in)
      fields.push_back(fmt::format("{}:{}", nlohmann::json(schema.columns[at].name).dump(),
                                   cell_to_json(schema.columns[at], values[at])));
  }
  if (!values.empty()) {
    last.line = fmt::format("{{{}}}\n", fmt::join(fields, ","));
    last.key = search_digest(schema, values);
  }
  end = std::move(last);
  return survey;
}

RowRun joined(RowRun first, const RowRun& next) {
  first.append(next);
  return first;
}

// At even steps, up to the last.
template <class T>
std::vector<T> sample(const std::vector<T>& all, std::size_t most) {
  std::vector<T> some;
  const std::size_t stride = all.size() / most + 1;
  for (std::size_t at = (all.size() - 1) % stride; at < all.size(); at += stride) some.push_back(all[at]);
  return some;
}

}  // namespace

OldTexts::OldTexts(const Schema& schema, Format format, const ReadOptions& options, std::string_view start,
                   bool altered)
    : schema_(&schema), format_(format), others_(other_readings(schema, format, options, start)) {
  const bool numbered = numbering_columns(schema).has_value();
  if (!numbered && others_.empty()) return;
  if (numbered && altered) narrower_ = NarrowerRuns(schema, {});
  add_readings(0, "", start_of_source(options));
  for (std::size_t at = 0; at < others_.size(); ++at)
    add_readings(at + 1, others_[at].advice, start_of_source(options));
}

void OldTexts::add_readings(std::size_t text, const std::string& advice, const RowRun& start) {
  const std::string way_on = numbering_columns(*schema_) ? "source=NAME, with a name of their own" : "spaces=trim";
  readings_.push_back(
      {text, 0, "", start, {.how = "as they read under other options", .flags = advice, .way_on = way_on}});
  for (std::size_t at = 0; at < narrower_.runs().size(); ++at) {
    const std::string& last = narrower_.last_column(at).name;
    Parting parting{.how = fmt::format("without the columns after {}, as from before it had them", last),
                    .flags = fmt::format("{}{}numbered_through={}", advice, advice.empty() ? "" : " and ", last),
                    .way_on = way_on};
    readings_.push_back({text, at + 1, last, start, std::move(parting)});
  }
}

Result<Survey> OldTexts::survey(const ReadOptions& options, std::string_view piece, Ends& ends) const {
  ends.resize(others_.size() + 1);
  for (std::size_t at = 0; at < others_.size(); ++at)
    std::ignore = survey_to_end(*schema_, format_, others_[at].options, piece, narrower_, ends[at + 1]);
  return survey_to_end(*schema_, format_, options, piece, narrower_, ends.front());
}

void OldTexts::add(const Ends& ends, const Query& query) {
  const std::size_t piece = pieces_++;
  const bool numbered = numbering_columns(*schema_).has_value();
  std::vector<PlacedLine> lines(readings_.size());
  std::vector<std::uint64_t> keys(readings_.size());
  for (std::size_t at = 0; at < readings_.size(); ++at) {
    Reading& reading = readings_[at];
    const std::optional<LastRow>& end = ends[reading.text];
    if (!end || end->line.empty()) continue;
    lines[at] = place_line(end->line, query, joined(reading.run, end->before[reading.width]));
    if (reading.width > 0) lines[at].query["numbered_through"] = reading.numbered_through;
    reading.run.append(end->whole[reading.width]);
    keys[at] = numbered ? reading.run.digest : end->key;
  }
  if (lines.front().line.empty()) return;
  if (numbered) piece_ends_.push_back({piece, lines.front()});
  if (piece == 0) return;
  for (std::size_t at = 1; at < readings_.size(); ++at) {
    // A column without values changes no digest. Of the readings that agree, the widest speaks for all.
    const std::size_t width = readings_[at].width;
    const std::size_t wider = width == 0 ? 0 : width < narrower_.runs().size() ? at + 1 : at - width;
    if (lines[at].line.empty() || keys[at] == keys.front() || keys[at] == keys[wider]) continue;
    readings_[at].parting.old_lines.push_back(std::move(lines[at]));
    readings_[at].parting.new_lines.push_back(lines.front());
  }
}

std::vector<Parting> OldTexts::partings() const {
  std::vector<Parting> sampled;
  for (const Reading& reading : readings_) {
    const std::size_t most =
        reading.width == 0 ? kMostLooks : std::clamp(kMostNarrowerLooks / readings_.size(), kFewestLooks, kMostLooks);
    const Parting& all = reading.parting;
    sampled.push_back({sample(all.old_lines, most), sample(all.new_lines, most), all.how, all.flags, all.way_on});
  }
  return sampled;
}

std::vector<PieceEnd> OldTexts::piece_ends() const {
  std::vector<PieceEnd> some = sample(piece_ends_, kMostLooks);
  if (some.size() < piece_ends_.size() && some.front().piece > 0) some.insert(some.begin(), piece_ends_.front());
  return some;
}

}  // namespace th::load
