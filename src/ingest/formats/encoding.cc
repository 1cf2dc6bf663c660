#include "ingest/formats/encoding.h"

#include <simdjson.h>

#include <algorithm>
#include <array>

#include "ingest/formats/bad_input.h"

namespace th {
namespace {

using namespace std::string_view_literals;

struct Signature {
  std::string_view bytes;
  std::string_view advice;
  std::size_t offset = 0;
};

// Each is long or odd enough that no header or title starts with it.
constexpr auto kSignatures = std::to_array<Signature>({
    {"\xff\xfe\0\0"sv, "this is UTF-32; save it as UTF-8"},
    {"\0\0\xfe\xff"sv, "this is UTF-32; save it as UTF-8"},
    {"\xff\xfe", "this is UTF-16; save it as UTF-8"},
    {"\xfe\xff", "this is UTF-16; save it as UTF-8"},
    {"\x1f\x8b", "this is compressed with gzip; unpack it, or use `tallyhost load`"},
    {"\x28\xb5\x2f\xfd", "this is compressed with zstd; unpack it, or use `tallyhost load`"},
    {"1AY&SY", "this is compressed with bzip2; unpack it", 4},
    {"\xfd\x37zXZ", "this is compressed with xz; unpack it"},
    {"\x5d\0\0"sv, "this is compressed with lzma; unpack it"},
    {"\x04\x22\x4d\x18", "this is compressed with lz4; unpack it"},
    {"\x02\x21\x4c\x18", "this is compressed with lz4; unpack it"},
    {"\x1f\x9d", "this is compressed with compress (.Z); unpack it"},
    {"LZIP\x01", "this is compressed with lzip; unpack it"},
    {"\x89LZO", "this is compressed with lzop; unpack it"},
    {"\xff\x06\0\0sNaPpY"sv, "this is compressed with Snappy; unpack it"},
    {"\x78\x01", "this is compressed with zlib; unpack it"},
    {"\x78\x9c", "this is compressed with zlib; unpack it"},
    {"7z\xbc\xaf", "this is a compressed 7z archive; unpack it"},
    {"Rar!\x1a", "this is a compressed RAR archive; unpack it"},
    {"ustar\0"sv, "this is a tar archive; unpack it", 257},
    {"ustar  \0"sv, "this is a tar archive; unpack it", 257},
    {"PK\x03\x04", "this is a workbook or a zip file; save the sheet as CSV, or unpack the file"},
    {"\xd0\xcf\x11\xe0", "this is a workbook; save the sheet as CSV"},
    {"PAR1\x15", "this is Parquet; give `tallyhost load` the file itself"},
    {"ARROW1\0"sv, "this is an Arrow file; save it as Parquet"},
    {"Obj\x01", "this is an Avro file; save it as Parquet"},
    {"SQLite format 3\0"sv, "this is an SQLite database; export the table as CSV"},
    {"%PDF-", "this is a PDF; export the rows as CSV"},
});

// Text in UTF-16 has a zero byte beside its first delimiter at the latest. Only the first line is looked at, since a
// value may hold any character.
bool starts_as_text(std::string_view body) {
  constexpr std::size_t kLookedAtBytes = 256;
  const std::string_view start = body.substr(0, kLookedAtBytes);
  return std::ranges::none_of(start.substr(0, start.find_first_of("\r\n")),
                              [](unsigned char byte) { return byte < '\t'; });
}

}  // namespace

Result<std::string_view> text_of(std::string_view body) {
  for (const auto& [bytes, advice, offset] : kSignatures) {
    if (body.substr(std::min(offset, body.size())).starts_with(bytes)) return at_place(1, "", bad_value("{}", advice));
  }
  if (body.starts_with("\xef\xbb\xbf")) body.remove_prefix(3);
  if (body.find_first_not_of(" \t\r\n") == std::string_view::npos)
    return at_place(1, "", bad_value("the input is empty"));
  if (!starts_as_text(body)) {
    return at_place(
        1, "", bad_value("this is not UTF-8 text; if it is UTF-16, save it as UTF-8, and if compressed, unpack it"));
  }
  return body;
}

Result<> check_name(std::string_view name, std::uint64_t line) {
  if (simdjson::validate_utf8(name)) return {};
  return at_place(line, quoted_text(name),
                  bad_value("the header is not UTF-8; save the file as UTF-8, or unpack it if it is compressed"));
}

}  // namespace th
