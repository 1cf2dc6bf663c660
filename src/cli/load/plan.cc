#include "cli/load/plan.h"

#include "cli/load/file_options.h"
#include "cli/load/source_names.h"

namespace th::load {
namespace {

using enum Plan::Action;
using enum Match::Kind;
using Closure = TableStanding::Closure;

class Planner {
 public:
  Planner(const TableStanding& table, const Choices& choices, const Sighting& file)
      : table_(table), choices_(choices), file_(file) {}

  Result<Plan> plan() const {
    if (!file_.record) return file_.rows == 0 ? Plan() : plan_new();
    const SourceRecord& record = *file_.record;
    if (record.feed) return refuse("its --source names one that is followed");
    if (record.deleting) return being_deleted(record);
    // A followed file may be about to be written again.
    if (file_.rows == 0 && (choices_.follows || !record.numbers_rows())) return Plan();
    if (file_.rows > 0 && file_.numbered != record.numbers_rows()) return plan_new();
    if (record.copy_of) return plan_copy(record);
    if (table_.doubts(record) && !choices_.resend) return in_doubt(record);
    return record.numbers_rows() ? plan_numbered(record) : plan_keyed(record);
  }

 private:
  // Besides the arguments, {table} and {name} can stand in the text.
  template <class... Arguments>
  std::unexpected<Error> refuse(std::string_view why, const Arguments&... arguments) const {
    const std::string name = shell_word(file_.record ? file_.record->name : file_.name);
    return refuse_file(file_.path, fmt::format(fmt::runtime(why), arguments..., fmt::arg("table", table_.name),
                                               fmt::arg("name", name)));
  }

  Result<Plan> plan_new() const {
    if (table_.closure == Closure::from_old_release) {
      return refuse(
          "table {table} is from a release that kept no record of its files, so a file that it holds could be stored "
          "twice. Name those that may be loaded again, with `tallyhost source adopt {table} FILE...`, and then run "
          "`tallyhost source open {table}`");
    }
    // A record of rows without a key stays, as they need it.
    const bool is_recorded = file_.numbered || (!file_.is_pipe && !file_.record);
    const bool is_resent_by_key = choices_.resend && !file_.numbered && is_recorded;
    if (table_.closure == Closure::after_rescue && !is_resent_by_key) return unknown_after_rescue();
    if (file_.alike && !choices_.alike_is_other) return like_another(*file_.alike);
    return Plan{is_recorded ? load_new : load_unrecorded};
  }

  Result<Plan> plan_numbered(const SourceRecord& record) const {
    switch (file_.match.kind) {
      case begins:
        if (file_.predecessor) {
          return refuse(
              "it begins with the {0} rows that were loaded as {name}, but that file is now {1}. If this is a new one, "
              "run `tallyhost source rename {table} {name} {1}`, and give --if-alike=other. If it has the same rows "
              "again, move the other out of its folder",
              record.rows, shell_word(*file_.predecessor));
        }
        if (choices_.resend && record.facts->unstored_hash == LoadFacts::kShiftedRows)
          return refuse("the table now takes rows of it that were rejected, so the others would be stored twice. {0}",
                        correction());
        if (record.facts->skipped && !choices_.follows && (choices_.resend || choices_.on_conflict != "skip")) {
          return refuse(
              "it was loaded with --on-conflict=skip or fill while the table had a key, so some of its first {0} rows "
              "may never have been stored. To go on without those, give --on-conflict=skip. {1}",
              record.adopted_rows, correction());
        }
        return choices_.resend ? Plan{load_again, record.adopted_rows} : Plan{load_rest, record.position};
      case other_options:
        return refuse(
            "its first {0} rows were loaded under other options ({1}), and now read otherwise. Give those. {2}",
            record.rows, spell_options(record.options), correction());
      case same_bytes:
        return refuse(
            "it begins with the bytes that were loaded, but they no longer give the same {0} rows, as {1}. {2}",
            record.rows,
            !record.bytes.ends_in_a_row ? "when the table now takes rows that were rejected"
            : file_.rows < record.rows  ? "the last line was taken whole, and --last-line=skip leaves it out"
                                        : "the last line was taken before its writer had finished it",
            correction());
      case differs:
        break;
    }
    return refuse(
        "it does not begin with the {0} rows that were loaded as {name}. If it is a new file, give it a name of its "
        "own, such as one with its date, or run `tallyhost source rename {table} {name} NEW_NAME` for the old one. {1}",
        record.rows, correction());
  }

  Result<Plan> plan_keyed(const SourceRecord& record) const {
    const Match& match = file_.match;
    if (match.kind == other_options) {
      return refuse(
          "its first {0} rows were loaded under other options ({1}), and would now get other keys and be stored twice. "
          "Delete them first, with `tallyhost table delete {table} --source={name} --rows` and the file and options of "
          "that time. If they are gone or may stay, run `tallyhost source forget {table} {name}`",
          record.rows, spell_options(record.options));
    }
    if (match.kind == same_bytes && record.bytes.ends_in_a_row && file_.rows >= record.rows) {
      return refuse(
          "its row {0} was loaded before its writer had finished the line, and is stored under half of its key. Delete "
          "that row, and run `tallyhost source forget {table} {name}`",
          record.rows);
    }
    const bool has_grown = match.same_text_rows == record.rows;
    if (choices_.follows) {
      const std::uint64_t passed = std::min(record.position, match.same_text_rows);
      return Plan{has_grown ? load_rest : load_again, passed};
    }
    if (!choices_.only_adds() || !has_grown || !match.reads_alike) return Plan{load_again};
    if (record.facts->skipped && choices_.on_conflict != "skip") {
      return refuse(
          "it was loaded with --on-conflict=skip or fill, so some of its first {0} rows may never have been stored. "
          "To go on without those, give --on-conflict=skip. To send all rows, with any that were deleted, give "
          "--resend",
          record.rows);
    }
    return Plan{load_rest, record.position};
  }

  Result<Plan> plan_copy(const SourceRecord& copy) const {
    if (!file_.original) {
      return refuse(
          "it was a copy of a source that has been deleted, replaced or forgotten. To load it as a new one, first run "
          "`tallyhost source forget {table} {name}`");
    }
    const SourceRecord& original = *file_.original;
    if (original.deleting) return being_deleted(original);
    const bool is_unchanged = file_.match.kind == begins && file_.rows == copy.rows;
    if (is_unchanged && original.position >= copy.rows && !choices_.resend) {
      if (!table_.doubts(original)) return Plan{skip, file_.rows};
      if (table_.closure == Closure::after_rescue) return copy_after_rescue(original);
    }
    return refuse(
        "an earlier release took it for a copy of the source {0}, and it has changed or is not known to be stored. If "
        "it is that source's file, run `tallyhost source rename {table} {0} {name}`. If it is a new one, run "
        "`tallyhost source forget {table} {name}`",
        shell_word(original.name));
  }

  std::string correction() const {
    return fmt::format(
        "To correct the stored rows, run `tallyhost table delete {} --source={}` first, or load all of the table's "
        "files with --replace",
        table_.name, shell_word(file_.record.value_or(SourceRecord()).name));
  }

  std::unexpected<Error> like_another(const SourceRecord& other) const {
    if (other.is_correcting()) {
      return refuse("it may have the old rows of {0}, whose correction has not ended. First load that with --resend",
                    shell_word(other.name));
    }
    const std::string source = shell_word(other.name);
    if (file_.repeats_a_pipe) {
      return refuse(
          "it has the first row of the source {0}, and may have the others in another order. If so, run `tallyhost "
          "table delete {table} --source={0}` first. If its rows are others, name it with --source, or give "
          "--if-alike=other",
          source);
    }
    return refuse(
        "it begins like the source {0}, which was loaded with {1}. {2}, and give its options. If its rows are others, "
        "as from another till, give --if-alike=other. A copy needs no load",
        source, spell_options(other.options),
        file_.is_pipe ? fmt::format("To go on with that source, add `--source={}`", source)
                      : fmt::format("If that file has moved here, run `tallyhost source rename {} {} {}`", table_.name,
                                    source, shell_word(file_.name)));
  }

  std::unexpected<Error> being_deleted(const SourceRecord& record) const {
    return refuse("the deletion of its source has begun and not ended. Let it end, or finish it with {0}",
                  record.numbers_rows()
                      ? fmt::format("`tallyhost table delete {} --source={}`", table_.name, shell_word(record.name))
                      : fmt::format("`tallyhost table delete {} --rows` and this file", table_.name));
  }

  std::unexpected<Error> in_doubt(const SourceRecord& record) const {
    if (record.is_correcting())
      return refuse("an earlier release has left its correction unfinished. To finish that, load it with --resend");
    const bool is_rescued = table_.closure == Closure::after_rescue;
    return refuse(
        "{0}. To send its rows again, with any that were deleted, run `tallyhost load --resend{1}`. To go on from its "
        "record, run `tallyhost source adopt {table}` with this file{2}",
        is_rescued ? "nodes have been declared lost, so the table may lack rows that its record lists"
                   : "an earlier release has left its load unfinished, and kept no note of the rows that it stored",
        record.numbers_rows() ? "" : " --on-conflict=replace",
        is_rescued ? fmt::format(", or `tallyhost source open {}` for all. `load --replace` with all files makes the "
                                 "table anew",
                                 table_.name)
                   : "");
  }

  std::unexpected<Error> copy_after_rescue(const SourceRecord& original) const {
    return refuse(
        "nodes have been declared lost, so the table may lack rows of the source {0}, of which it is a copy. To go on "
        "from all records, run `tallyhost source open {table}`. To adopt or resend this file, first run `tallyhost "
        "source rename {table} {0} {name}`",
        shell_word(original.name));
  }

  std::unexpected<Error> unknown_after_rescue() const {
    return refuse(
        "nodes have been declared lost, and with them perhaps its record. If it was loaded before, run `tallyhost "
        "source adopt {table}` with it{0}. Once that is done for all such files, `tallyhost source open {table}` lets "
        "new ones in. `load --replace` with all files makes the table anew",
        file_.numbered ? "" : ", or load it with --resend");
  }

  const TableStanding& table_;
  const Choices& choices_;
  const Sighting& file_;
};

}  // namespace

void Choices::add_flags(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--if-alike", [this](const std::string& /*word*/) { alike_is_other = true; },
          "Load a new file although it begins like a loaded one")
      ->check(CLI::IsMember({"other"}))
      ->group("Rows without a key");
}

bool TableStanding::doubts(const SourceRecord& record) const {
  // At level 1, partitions did not note which rows with keys they had taken, and no record had an origin.
  const bool was_cut_at_level_one =
      !record.numbers_rows() && record.position < record.rows && record.origin.is_left_out();
  return was_cut_at_level_one || record.is_correcting() ||
         (closure == Closure::after_rescue && *record.losses != losses);
}

Result<Plan> plan_file(const TableStanding& table, const Choices& choices, const Sighting& file) {
  return Planner(table, choices, file).plan();
}

std::unexpected<Error> refuse_file(const std::string& path, std::string_view why) {
  return fail(Code::conflict, "ambiguous_source", "{}: {}. Nothing was stored", title_of(path), why);
}

}  // namespace th::load
