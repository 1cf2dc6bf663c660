#include "catalog/history.h"

#include "base/codec.h"
#include "catalog/commands.h"
#include "catalog/reconcile.h"

namespace th {
namespace {

constexpr std::size_t kCommandsKept = 64;
constexpr std::size_t kLineageKept = 256;  // Far more versions than pass while a sweep or a fetch is under way.

void extend_lineage(std::vector<std::uint64_t>& lineage, const CatalogCommand& command, std::string_view encoded) {
  const auto* govern = std::get_if<Govern>(&command);
  if (lineage.empty() && (govern == nullptr || govern->lineage_seed == 0)) return;
  lineage.push_back(checksum(encoded, lineage.empty() ? 0 : lineage.back()) | 1U);
  if (lineage.size() > kLineageKept) lineage.erase(lineage.begin());
}

}  // namespace

std::optional<Result<>> CatalogHistory::apply(std::string_view command) {
  const auto decoded = decode<CatalogCommand>(command);
  if (!decoded) return std::nullopt;
  auto next = std::make_shared<Catalog>(*catalog_);
  Result<> outcome = apply_command(*next, *decoded);
  if (next->version == catalog_->version) return outcome;
  if (std::holds_alternative<FoundCatalog>(*decoded) || std::holds_alternative<ReplaceCatalog>(*decoded)) {
    reset(std::move(*next));
  } else {
    extend_lineage(next->lineage, *decoded, command);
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
  CatalogUpdate update{.version = catalog_->version, .hash = catalog_->stamp().hash};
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
  if (update.whole && update.whole->version > catalog_->version && !is_early_fork(*update.whole, *catalog_))
    reset(*std::move(update.whole));
  const std::shared_ptr<const Catalog> had = catalog_;
  std::uint64_t before = update.version - update.commands.size();
  for (const Bytes& command : update.commands) {
    if (before++ == catalog_->version) apply(command);
  }
  if (catalog_->includes(update.stamp())) return true;
  if (catalog_ != had) reset(*had);  // The commands were made for another history.
  return false;
}

}  // namespace th
