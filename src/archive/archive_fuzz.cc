// An archive whose objects pass their checksums and hold anything at all is read or refused, and never trips a check.

#include "archive/image.h"
#include "base/check.h"
#include "catalog/machine.h"
#include "fake/disk.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace th;
  using namespace th::archive;
  if (size == 0) return 0;
  const std::string_view input(reinterpret_cast<const char*>(data) + 1, size - 1);
  fake::Disk disk(0);
  FolderStore store(disk.files());

  struct CatalogFile {
    std::uint32_t format = kCatalogFormat;
  };
  const Bytes catalog = encode(CatalogFile());
  Base base{std::vector<Checkpoint>(kFirstPartitionGroup + 1)};
  base.groups[0].files = {{"catalog", catalog.size(), checksum(catalog)}};
  const Head head{.written = Epoch(1), .spans = {{.end_segment = 1, .until = {Epoch(100), 100}}}, .segments = 1};
  const std::array<std::pair<std::string, Bytes>, 4> objects{{{kLabelName, encode(Label())},
                                                              {"heads/0", encode(head)},
                                                              {"bases/0", encode(base)},
                                                              {"logs/0/0/0", encode(Segment())}}};
  TH_CHECK(store.put("blocks/0/0/catalog", catalog));
  for (const auto& [name, sound] : objects)
    TH_CHECK(store.put(name, seal(name, name == objects[data[0] % objects.size()].first ? input : sound)));
  if (const Result<Image> image = find_image(store, 50))
    std::ignore = cut_steps(store, *image, [](GroupId /*group*/, const Bytes& /*body*/) { return Result<>(); });
  return 0;
}
