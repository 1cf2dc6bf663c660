#include "cli/load/old_texts.h"

#include "ingest/row_search.h"

namespace th::load {
namespace {

// Each look may cost a scan of one partition key's rows.
constexpr std::size_t kMostLooks = 32;

Result<Survey> survey_to_end(const Schema& schema, Format format, const ReadOptions& options, std::string_view piece,
                             std::optional<OldTexts::LastRow>& end) {
  std::vector<Value> values;
  std::vector<std::string> texts(schema.columns.size());
  std::vector<std::uint8_t> given;
  OldTexts::LastRow last;
  RowSink keep = [&](const ReadRow& row) {
    values.assign(row.values.begin(), row.values.end());
    given.assign(row.given.begin(), row.given.end());
    for (std::size_t at = 0; at < values.size(); ++at) {
      if (const auto* text = std::get_if<std::string_view>(&values[at]))
        values[at] = std::string_view(texts[at] = *text);
    }
    last.before = row.numbered_after.value_or(RowRun());
  };
  Survey survey = TH_TRY(survey_rows(schema, format, options, piece, keep));
  last.run = survey.run;
  std::vector<std::string> fields;
  const std::optional<NumberingColumns> numbering = numbering_columns(schema);
  for (std::size_t at = 0; at < values.size(); ++at) {
    const bool filled_in = numbering && (at == numbering->row || at == numbering->digest) && given[at] == 0;
    if (values[at] != Value() && !filled_in)
      fields.push_back(fmt::format("\"{}\":{}", schema.columns[at].name, cell_to_json(schema.columns[at], values[at])));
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

}  // namespace

OldTexts::OldTexts(const Schema& schema, Format format, const ReadOptions& options, std::string_view start)
    : schema_(&schema),
      format_(format),
      others_(other_readings(schema, format, options, start)),
      runs_(others_.size() + 1, start_of_source(options)) {
  for (const OtherReading& other : others_) {
    partings_.push_back(
        {.how = "as they read under other options",
         .flags = other.advice,
         .way_on = numbering_columns(schema) ? "source=NAME, with a name of their own" : "spaces=trim"});
  }
}

Result<Survey> OldTexts::survey(const ReadOptions& options, std::string_view piece, Ends& ends) const {
  ends.resize(others_.size() + 1);
  for (std::size_t at = 0; at < others_.size(); ++at)
    std::ignore = survey_to_end(*schema_, format_, others_[at].options, piece, ends[at + 1]);
  return survey_to_end(*schema_, format_, options, piece, ends.front());
}

void OldTexts::add(const Ends& ends, const Query& query) {
  const std::vector<RowRun> before = runs_;
  for (std::size_t at = 0; at < ends.size(); ++at) runs_[at].append(ends[at].value_or(LastRow()).run);
  const LastRow now = ends.front().value_or(LastRow());
  if (pieces_++ == 0 || now.line.empty()) return;
  for (std::size_t at = 1; at < ends.size(); ++at) {
    const LastRow old = ends[at].value_or(LastRow());
    const bool differs = numbering_columns(*schema_) ? runs_[at].digest != runs_.front().digest : old.key != now.key;
    if (old.line.empty() || !differs) continue;
    partings_[at - 1].old_lines.push_back(place_line(old.line, query, joined(before[at], old.before)));
    partings_[at - 1].new_lines.push_back(place_line(now.line, query, joined(before.front(), now.before)));
  }
}

std::vector<Parting> OldTexts::partings() const {
  std::vector<Parting> sampled;
  for (const Parting& all : partings_) {
    Parting& some = sampled.emplace_back(Parting{.how = all.how, .flags = all.flags, .way_on = all.way_on});
    const std::size_t count = all.old_lines.size();
    const std::size_t stride = count / kMostLooks + 1;
    for (std::size_t at = (count - 1) % stride; at < count; at += stride) {
      some.old_lines.push_back(all.old_lines[at]);
      some.new_lines.push_back(all.new_lines[at]);
    }
  }
  return sampled;
}

}  // namespace th::load
