#include "cli/export/layout.h"

#include <fnmatch.h>

namespace th::exports {
namespace {

std::string_view extension(FileFormat format) {
  return format == FileFormat::parquet ? "parquet" : format == FileFormat::ndjson ? "ndjson" : "csv";
}

}  // namespace

std::string file_name(std::string_view id, std::uint64_t number, FileFormat format) {
  return fmt::format("tallyhost-{}-{:06}{}.{}", id, number, format == FileFormat::verbatim_csv ? ".verbatim" : "",
                     extension(format));
}

std::string marker_name(FileFormat format) { return fmt::format("UNFINISHED.{}", extension(format)); }

bool is_marker(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  using enum FileFormat;
  return name == marker_name(parquet) || name == marker_name(csv) || name == marker_name(ndjson);
}

bool is_exported(const std::string& path) {
  const std::string pattern = fmt::format("?(*/)tallyhost-{:?<8}-+([0-9]).+([a-z.])", "");
  return fnmatch(pattern.c_str(), path.c_str(), FNM_EXTMATCH) == 0;
}

std::map<std::string, std::string> options_for(const std::string& path) {
  const std::string name = path.substr(path.rfind('/') + 1);
  if (!is_exported(name) || !name.contains(".csv")) return {};
  return {{"apostrophes", name.contains(".verbatim") ? "keep" : "strip"},
          {"decimal_mark", "point"},
          {"delimiter", "comma"},
          {"headers", "keep"},
          {"null", ""},
          {"quotes", "enclose"},
          {"space_rows", "keep"},
          {"totals", "keep"}};
}

}  // namespace th::exports
