#include "query/run/structured_calls.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include "base/contains.h"
#include "base/hash.h"
#include "ingest/formats/cell_text.h"
#include "query/run/strings.h"
#include "query/sql/identifiers.h"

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
    const std::optional<std::string> array = read_array(args[0].text, term_.type);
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
  if (const std::string_view array = args[function_ == find_element ? 1 : 0].text; array != array_)
    elements_ = read_elements(array_ = array);
  if (!elements_) return std::nullopt;
  const Elements& elements = *elements_;
  if (function_ == array_size) return elements.size();
  if (function_ == find_element) {
    const auto found = std::ranges::find(elements, std::optional(text_of(args[0])));
    if (found != elements.end()) return found - elements.begin() + 1;
    return std::ranges::all_of(elements, &std::optional<std::string>::has_value) ? 0 : -1;
  }
  if (function_ == concat_arrays) {
    std::optional<Elements> both = read_elements(args[1].text);
    if (!both) return std::nullopt;
    both->insert(both->begin(), elements.begin(), elements.end());
    append_array(out, *both);
    return 0;
  }
  if (function_ == slice) {
    const auto end = static_cast<std::ptrdiff_t>(std::clamp<Int128>(args[2].cell, 0, std::ssize(elements)));
    const auto first = static_cast<std::ptrdiff_t>(std::clamp<Int128>(args[1].cell - 1, 0, end));
    append_array(out, {elements.begin() + first, elements.begin() + end});
    return 0;
  }
  if (function_ == has_elements) {
    const std::optional<Elements> wanted = read_elements(args[1].text);
    if (!wanted) return std::nullopt;
    const auto is_there = [&](const std::optional<std::string>& each) { return each && contains(elements, each); };
    return (term_.high.low == 1 ? std::ranges::any_of(*wanted, is_there) : std::ranges::all_of(*wanted, is_there)) ? 1
                                                                                                                   : 0;
  }
  if (function_ == join_elements) {
    for (std::string_view before; const std::optional<std::string>& each : elements) {
      if (each) out.append(std::exchange(before, args[1].text)) += *each;
    }
    return 0;
  }
  const Int128 place = args[1].cell;
  const auto* const found =
      place >= 1 && place <= elements.size() ? &elements[static_cast<std::size_t>(place - 1)] : nullptr;
  if (function_ == has_element) return found != nullptr && found->has_value() ? 1 : 0;
  if (found != nullptr) out += found->value_or("");
  return 0;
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
