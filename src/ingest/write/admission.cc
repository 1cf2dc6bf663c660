#include "ingest/write/admission.h"

#include "catalog/staging.h"

namespace th {

ErasedRows erased_rows_of(const TableInfo& table, const Sender& sender) {
  return table.mirror->empty() ? ErasedRows::unknown : sender.erased;
}

Result<> check_sender(const Catalog& catalog, const Sender& sender) {
  if (!sender.losses) return {};
  TH_TRY(check_staging_level(catalog.level));
  if (*sender.losses == catalog.losses()) return {};
  return fail(Code::conflict, kSourceClosed,
              "nodes have been declared lost since this command began, so rows that it has stored may be gone. Run it "
              "again, and it names the way on");
}

Result<> check_writer(const Catalog& catalog, const std::string& name, const TableInfo& table, const Sender& sender) {
  return check_writable(catalog, name, table, sender.writer == hash_of_source_name(*table.mirror));
}

Result<> check_load(const Catalog& catalog, const std::string& name, const TableInfo& table,
                    const SourceRecord* record) {
  if (record != nullptr && record->deleting) {
    return fail(Code::conflict, kSourceDeleting,
                "the deletion of {} has begun. Finish it with `tallyhost table delete`, and then load the file",
                record->name);
  }
  if (!catalog.is_closed_to_sources(table) || (record != nullptr && *record->losses == catalog.losses())) return {};
  return fail(Code::conflict, kSourceClosed,
              "nodes have been declared lost, so table {} may lack rows that were loaded, or the records of their "
              "files. Load all files with --replace, repair this one with --resend, or vouch for it with `tallyhost "
              "source adopt`",
              name);
}

std::unexpected<Error> command_is_too_old() {
  return fail(Code::conflict, kOtherLevel,
              "this node runs release {}, which takes no loads, deletions of files or followers from older programs. "
              "Upgrade every node, run `tallyhost upgrade finish`, and then run this command with the new program",
              this_release().name);
}

}  // namespace th
