#include "shard/tree/slice_format.h"

#include "base/check.h"
#include "base/codec.h"

namespace th::slices {
namespace {

constexpr std::uint32_t kFormat = 4;

struct Envelope {
  std::uint32_t format = kFormat;
  Digest family{};
  std::uint64_t sum = 0;
  std::string_view content;
};

// A top may list keys that have no row in it. Those that have none in any of the slices may have been deleted.
Result<> drop_keys_without_rows(std::span<StoredSlice> slices, const Form& form) {
  if (std::ranges::none_of(slices, &Slice::abridged, &StoredSlice::slice)) return {};
  std::vector<abi::TallyView> views;
  std::vector<KeySet> unseen;
  for (const abi::TallyLayout& layout : form.tallies) unseen.emplace_back(layout.key_kind);
  std::vector<std::vector<bool>> has_rows(unseen.size());
  const auto each_top = [&](auto visit) -> Result<> {
    for (const StoredSlice& one : slices) {
      TH_TRY(read_slice(one.slice, form, views));
      for (std::size_t at = 0; at < views.size(); ++at) {
        if (form.listed[at] != 0) visit(at, Listing(views[at], one.slice.floor(at)));
      }
    }
    return {};
  };
  TH_TRY(each_top([&](std::size_t at, const Listing& listing) {
    for (std::size_t row = 0; row < views[at].size(); ++row) {
      if (listing.count(row) > 0) continue;
      unseen[at].kind() == abi::KeyKind::integer ? unseen[at].insert(views[at].keys.narrow(row))
                                                 : unseen[at].insert(views[at].bytes_key(row));
    }
    has_rows[at].resize(unseen[at].size());
  }));
  TH_TRY(each_top([&](std::size_t at, const Listing& listing) {
    const auto [rows, keys] = unseen[at].find(views[at]);
    for (std::size_t i = 0; i < rows.size(); ++i) {
      if (listing.count(rows[i]) > 0) has_rows[at][keys[i]] = true;
    }
  }));
  if (std::ranges::all_of(has_rows, [](const auto& all) { return std::ranges::count(all, false) == 0; })) return {};

  for (auto& [name, stamp, dead, slice, leaf] : slices) {
    TH_TRY(read_slice(slice, form, views));
    slice.tallies = rewrite(views, [&](const abi::TallyView& tally) {
      const auto at = static_cast<std::size_t>(&tally - views.data());
      const auto [rows, keys] = unseen[at].find(tally);
      TallyRows kept = all_rows(tally);
      for (std::size_t i = 0; slice.floor(at) != 0 && i < rows.size(); ++i) {
        const Int128 upper = Listing(tally, slice.floor(at)).upper(rows[i]);
        if (has_rows[at][keys[i]] || upper > INT64_MAX) continue;
        slice.floors[at] = static_cast<std::int64_t>(std::max<Int128>(slice.floors[at], upper));
        std::erase(kept, rows[i]);
      }
      return kept;
    });
  }
  return {};
}

bool are_sound(std::span<const StoredSlice> slices, const Form& form) {
  std::vector<abi::TallyView> views;
  return std::ranges::all_of(slices, [&](const auto& one) { return read_slice(one.slice, form, views).has_value(); });
}

}  // namespace

Result<Bytes> file_of(Crown& crown, const Digest& family, const Form& form) {
  TH_TRY(drop_keys_without_rows(crown.slices, form));
  const Bytes content = encode(crown);
  return encode(Envelope{kFormat, family, checksum(content), content});
}

Result<Bytes> record_of(std::vector<StoredSlice>& slices, const Form& form) {
  TH_TRY(drop_keys_without_rows(slices, form));
  return encode(slices);
}

Crown crown_in(std::string_view file, const Digest& family, const Form& form) {
  const Envelope envelope = decode<Envelope>(file).value_or(Envelope());
  if (envelope.format == kFormat && envelope.family == family && checksum(envelope.content) == envelope.sum)
    return crown_in(envelope.content, form);
  if (!file.empty()) TH_PROBE("slices.file_refused");
  return {};
}

Crown crown_in(std::string_view content, const Form& form) {
  Crown crown = decode<Crown>(content).value_or(Crown());
  return are_sound(crown.slices, form) ? std::move(crown) : Crown();
}

std::vector<StoredSlice> slices_in(std::string_view record, const Form& form) {
  auto slices = decode<std::vector<StoredSlice>>(record).value_or(std::vector<StoredSlice>());
  if (!are_sound(slices, form)) slices.clear();
  return slices;
}

}  // namespace th::slices
