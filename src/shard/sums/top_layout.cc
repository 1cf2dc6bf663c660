#include "shard/sums/top_layout.h"

#include "base/codec.h"

namespace th::sums {

Result<std::shared_ptr<const TopLayout>> TopLayout::make(const Edition& edition) {
  auto layout = std::make_shared<TopLayout>();
  if (!edition.empty()) layout->edition_ = checksum(encode(edition)) | 1;
  for (const Listed& listed : edition) {
    const bool is_in_order = layout->tops_.empty() || layout->tops_.back().tally < listed.tally;
    const Top& top =
        layout->tops_.emplace_back(listed.tally, listed.first_measure, listed.measures, listed.is_local, layout->cells_,
                                   TH_TRY(WatchList::make(listed.keys, listed.bucket_bits)), listed.keep);
    layout->cells_ = top.cell_of(top.measures);
    if (!is_in_order || top.measures == 0 || top.measures > abi::kMaxTallyColumns || layout->cells_ > kMostCells)
      return fail(Code::corrupt, "bad_watch_list", "the lists of watched keys do not fit a record");
  }
  return layout;
}

Result<std::map<Digest, Layouts>> read_layouts(std::string_view watched) {
  std::map<Digest, Layouts> all;
  const auto lists = TH_TRY(decode<std::vector<WatchedList>>(watched));
  for (const WatchedList& list : lists) {
    for (const TopLayout::Edition& edition : list.editions)
      all[list.filters].push_back(TH_TRY(TopLayout::make(edition)));
  }
  if (lists.empty() || lists[0].filters != Digest() || all.size() != lists.size())
    return fail(Code::corrupt, "bad_watch_list", "a list of watched keys is missing");
  return all;
}

}  // namespace th::sums
