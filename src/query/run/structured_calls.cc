#include "query/run/structured_calls.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include "base/hash.h"
#include "ingest/formats/cell_text.h"
#include "query/run/strings.h"
#include "query/sql/identifiers.h"
#include "tallyhost/abi/chunk.h"

namespace th::query {
namespace {

using enum Function;

// Hexadecimal digits, since a key must be UTF-8. A text ends with a mark that sorts before them, or else after them.
void append_sort_key(std::string& out, const Call::Argument& value, Type type, bool descending) {
  std::string bytes(value.text);
  if (type.kind != Kind::text) {
    const Int128 moved = comparable(value.cell, type) + kUnbounded;
    for (int shift = 120; shift >= 0; shift -= 8) bytes += static_cast<char>(moved >> shift);
  }
  for (char& byte : bytes) byte = static_cast<char>(descending ? ~byte : byte);
  out.append(absl::BytesToHexString(bytes)) += descending ? 'z' : '.';
}

void append_as_json(std::string& out, const Call::Argument& value, Type type) {
  if (type == kJson) return void(out += value.text);
  std::string text(value.text);
  if (type.kind != Kind::text) append_as_text(text, value.cell, type);
  if (type.kind == Kind::time || type.kind == Kind::local_time) std::ranges::replace(text, ' ', 'T');
  if (type.kind == Kind::time) text += "+00:00";
  const bool is_bare =
      type.kind == Kind::boolean || type.kind == Kind::exact || (type.is_float() && std::isfinite(real_of(value.cell)));
  is_bare ? void(out += text) : append_json(out, {.type = ColumnType::string}, std::string_view(text));
}

bool append_md5(std::string& out, std::string_view text) {
  static const EVP_MD* const kMd5 = EVP_MD_fetch(nullptr, "MD5", nullptr);
  std::array<std::uint8_t, 16> digest{};
  if (EVP_Digest(text.data(), text.size(), digest.data(), nullptr, kMd5, nullptr) != 1) return false;
  out += to_hex(digest);
  return true;
}

Elements split(std::string_view text, std::string_view separator) {
  if (text.empty()) return {};
  if (separator.empty()) return {std::string(text)};
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), std::string(separator));
  return {parts.begin(), parts.end()};
}

std::optional<Int128> find_in(std::string_view array, const std::optional<std::string>& wanted) {
  ElementReader reader(array);
  bool has_null = false;
  for (; reader.next(); has_null |= !reader.element()) {
    if (reader.element() == wanted) return reader.place();
  }
  return reader.is_sound() ? std::optional<Int128>(has_null ? -1 : 0) : std::nullopt;
}

// False if it is malformed, or if they are more than a string can have.
bool take_elements(std::string_view array, Int128 first, Int128 last, Elements& taken) {
  ElementReader reader(array);
  for (std::size_t size_bytes = 0; reader.place() < last && reader.next();) {
    if (reader.place() < first) continue;
    size_bytes += taken.emplace_back(reader.element()).value_or("").size() + 1;
    if (size_bytes > abi::kMaxStringBytes) return false;
  }
  return reader.is_sound();
}

bool append_joined(std::string& out, std::string_view array, std::string_view separator) {
  const std::size_t most = out.size() + abi::kMaxStringBytes;
  ElementReader reader(array);
  for (std::string_view before; out.size() <= most && reader.next();) {
    if (const std::optional<std::string>& each = reader.element())
      out.append(std::exchange(before, separator)) += *each;
  }
  return reader.is_sound();
}

}  // namespace

std::optional<Int128> StructuredCall::operator()(const Call::Arguments& args, std::string& out) {
  if (function_ >= array_size && function_ <= has_elements) return of_array(args, out);
  if (function_ >= label && function_ <= look_up) return of_list(args[0], out);
  if (function_ == bit_and) return args[0].cell & args[1].cell;
  if (function_ == bit_or) return args[0].cell | args[1].cell;
  if (function_ == to_float4) {
    const double number = real_of(args[0].cell);
    if (std::isfinite(number) && std::fabs(number) > std::numeric_limits<float>::max()) return std::nullopt;
    return cell_of(static_cast<float>(number));
  }
  if (function_ == to_array) {
    const std::optional<std::string> array = read_array(args[0].text, first_, term_.type, term_.list);
    if (!array) return std::nullopt;
    out += *array;
  }
  if (function_ == parse_ident) {
    const std::optional<std::vector<std::string>> parts = read_identifiers(args[0].text);
    if (!parts) return std::nullopt;
    append_array(out, {parts->begin(), parts->end()});
  }
  if (function_ == md5 && !append_md5(out, args[0].text)) return std::nullopt;
  if (function_ == translate) strings::append_translated(out, args[0].text, args[1].text, args[2].text);
  if (function_ == relabel) out += args[0].text;
  if (function_ == to_element) append_element(out, text_of(args[0]));
  if (function_ == split_to_array) append_array(out, split(args[0].text, args[1].text));
  if (function_ == sort_key) append_sort_key(out, args[0], first_, term_.high.low == 1);
  if (function_ == quote_ident) out += quoted_identifier(args[0].text);
  if (function_ == to_json) append_as_json(out, args[0], first_);
  return 0;
}

std::string StructuredCall::text_of(const Call::Argument& value) const {
  return first_.kind == Kind::text ? std::string(value.text) : element_text(value.cell, first_);
}

std::optional<Int128> StructuredCall::of_array(const Call::Arguments& args, std::string& out) {
  const auto& [first, second, third] = args;
  if (function_ == has_element || function_ == element) return at_place(args, out);
  if (function_ == find_element)
    return find_in(second.text, term_.high.low == 1 ? std::nullopt : std::optional(text_of(first)));
  if (function_ == has_elements) return has_sought(args);
  if (function_ == join_elements) return append_joined(out, first.text, second.text) ? std::optional(0) : std::nullopt;
  if (function_ == array_size) {
    ElementReader reader(first.text);
    while (reader.next()) continue;
    return reader.is_sound() ? std::optional(reader.place()) : std::nullopt;
  }
  Elements taken;
  const bool fits = function_ == slice ? take_elements(first.text, second.cell, third.cell, taken)
                                       : take_elements(first.text, 1, kUnbounded, taken) &&
                                             take_elements(second.text, 1, kUnbounded, taken);
  if (!fits) return std::nullopt;
  append_array(out, taken);
  return 0;
}

std::optional<Int128> StructuredCall::at_place(const Call::Arguments& args, std::string& out) {
  const std::string_view array = args[0].text;
  const Int128 place = args[1].cell;
  if (array.data() != array_.data() || array.size() != array_.size() || place < reader_.place())
    reader_ = ElementReader(array_ = array);
  while (reader_.place() < place && reader_.next()) continue;
  if (!reader_.is_sound()) return std::nullopt;
  const std::optional<std::string>& found = reader_.element();
  if (reader_.place() != place || !found) return 0;
  if (function_ == has_element) return 1;
  out += *found;
  return 0;
}

std::size_t StructuredCall::sought_of(const Call::Arguments& args) const {
  return term_.high.low == 1 && args[0].text.size() < args[1].text.size() ? 0 : 1;
}

std::optional<Int128> StructuredCall::has_sought(const Call::Arguments& args) const {
  absl::flat_hash_set<std::optional<std::string>> missing;
  ElementReader sought(args[sought_of(args)].text);
  while (sought.next()) missing.insert(sought.element());
  const std::size_t count = missing.size();
  ElementReader given(args[1 - sought_of(args)].text);
  while (given.next()) {
    if (given.element()) missing.erase(given.element());
  }
  if (!sought.is_sound() || !given.is_sound()) return std::nullopt;
  return (term_.high.low == 1 ? missing.size() < count : missing.empty()) ? 1 : 0;
}

std::optional<Int128> StructuredCall::of_list(const Call::Argument& key, std::string& out) const {
  if (function_ == key_of_label) {
    const auto found = std::ranges::find(term_.texts, key.text);
    return found != term_.texts.end() ? std::optional<Int128>(term_.list[found - term_.texts.begin()]) : std::nullopt;
  }
  const std::span<const std::int64_t> keys =
      std::span(term_.list).first(term_.list.size() / (function_ == label ? 1 : 2));
  const auto place = static_cast<std::size_t>(std::lower_bound(keys.begin(), keys.end(), key.cell) - keys.begin());
  const bool is_found = place < keys.size() && keys[place] == key.cell;
  if (function_ == look_up) return is_found ? term_.list[keys.size() + place] : INT64_MIN;
  if (!is_found) return std::nullopt;
  out += term_.texts[place];
  return 0;
}

}  // namespace th::query
