#include "catalog/history.h"

#include "base/codec.h"
#include "catalog/commands.h"

namespace th {
namespace {

constexpr std::size_t kCommandsKept = 64;

}  // namespace

std::optional<Result<>> CatalogHistory::apply(std::string_view command) {
  const auto decoded = decode<CatalogCommand>(command);
  if (!decoded) return std::nullopt;
  auto next = std::make_shared<Catalog>(*catalog_);
  Result<> outcome = apply_command(*next, *decoded);
  if (next->version != catalog_->version) {
    catalog_ = std::move(next);
    commands_.emplace_back(command);
    if (commands_.size() > kCommandsKept) commands_.pop_front();
  }
  return outcome;
}

void CatalogHistory::reset(Catalog catalog) {
  catalog_ = std::make_shared<Catalog>(std::move(catalog));
  commands_.clear();
}

CatalogUpdate CatalogHistory::since(std::uint64_t version) const {
  CatalogUpdate update{.version = catalog_->version};
  if (version >= update.version) return update;
  const std::uint64_t missing = update.version - version;
  if (version == 0 || missing > commands_.size()) {
    update.whole = *catalog_;
  } else {
    update.commands.assign(commands_.end() - static_cast<std::ptrdiff_t>(missing), commands_.end());
  }
  return update;
}

bool CatalogHistory::absorb(CatalogUpdate update) {
  if (update.whole && update.whole->version > catalog_->version) reset(*std::move(update.whole));
  std::uint64_t before = update.version - update.commands.size();
  for (const Bytes& command : update.commands) {
    if (before++ == catalog_->version) apply(command);
  }
  return catalog_->version >= update.version;
}

}  // namespace th
