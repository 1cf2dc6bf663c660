#include "os/store/encryption.h"

#include <openssl/evp.h>

#include <cstring>

#include "base/check.h"
#include "os/net/secret.h"

namespace th {
namespace {

constexpr std::string_view kMark = "tallyhost aes 1\n";

// Follows the mark.
struct Header {
  Digest salt;
  Digest key_check;
  std::array<std::uint8_t, 16> tag;
};
constexpr std::size_t kHeaderEnd = kMark.size() + sizeof(Header);

std::string_view view(const Digest& digest) { return {reinterpret_cast<const char*>(digest.data()), digest.size()}; }

Digest derive(const Digest& secret, std::string_view purpose, const Digest& salt) {
  return sign(view(secret), std::string(purpose).append(view(salt)));
}

// AES-256-GCM. Each object has a key of its own, so the nonce can be fixed. Encrypting sets the tag, and decrypting
// returns whether it is right.
bool run_cipher(bool encrypts, const Digest& secret, Header& header, const std::string& name, std::string_view in,
                char* out) {
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> owner(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* const cipher = owner.get();
  const std::array<std::uint8_t, 12> nonce{};
  TH_CHECK(EVP_CipherInit_ex(cipher, EVP_aes_256_gcm(), nullptr, derive(secret, "key", header.salt).data(),
                             nonce.data(), encrypts) == 1);
  int written = 0;
  const auto feed = [&](std::string_view part, char* to) {
    TH_CHECK(EVP_CipherUpdate(cipher, reinterpret_cast<unsigned char*>(to), &written,
                              reinterpret_cast<const unsigned char*>(part.data()), static_cast<int>(part.size())) == 1);
  };
  feed(name, nullptr);
  for (std::size_t at = 0; at < in.size(); at += 1_GiB) feed(in.substr(at, 1_GiB), out + at);
  const auto pass_tag = [&](int way) {
    TH_CHECK(EVP_CIPHER_CTX_ctrl(cipher, way, header.tag.size(), header.tag.data()) == 1);
  };
  if (!encrypts) pass_tag(EVP_CTRL_AEAD_SET_TAG);
  const bool is_right = EVP_CipherFinal_ex(cipher, reinterpret_cast<unsigned char*>(out + in.size()), &written) == 1;
  if (encrypts) pass_tag(EVP_CTRL_AEAD_GET_TAG);
  return is_right;
}

class KeyedStore final : public ObjectStore {
 public:
  KeyedStore(std::shared_ptr<ObjectStore> store, const StoreKey& key) : store_(std::move(store)), key_(key) {}

  bool is_encrypted() const override { return key_.secret.has_value(); }
  std::uint64_t moved_bytes() const override { return store_->moved_bytes(); }
  Result<> create() override { return store_->create(); }
  Result<std::vector<std::string>> list(const std::string& folder) override { return store_->list(folder); }
  Result<> remove(const std::string& name) override { return store_->remove(name); }
  Result<> remove_unfinished(const std::string& folder, const Choice& is_old) override {
    return store_->remove_unfinished(folder, is_old);
  }

  Result<> put(const std::string& name, std::string_view bytes) override {
    return key_.secret ? store_->put(name, encrypt(name, bytes)) : store_->put(name, bytes);
  }

  Result<bool> replace(const std::string& name, std::string_view bytes) override {
    return key_.secret ? store_->replace(name, encrypt(name, bytes)) : store_->replace(name, bytes);
  }

  Result<> remove_old_versions() override { return store_->remove_old_versions(); }

  Result<Bytes> get(const std::string& name) override { return decrypt(name, TH_TRY(store_->get(name))); }

  Fn<Result<Bytes>()> get_in_order(std::vector<std::string> names) override {
    return [this, names, next = store_->get_in_order(names), at = 0UZ]() mutable -> Result<Bytes> {
      const std::string& name = names.at(at++);
      return decrypt(name, TH_TRY(next()));
    };
  }

 private:
  Bytes encrypt(const std::string& name, std::string_view bytes) const {
    const Digest salt = random_digest();
    Header header{salt, derive(*key_.secret, "check", salt), {}};
    Bytes object(kMark);
    object.resize(kHeaderEnd + bytes.size());
    TH_CHECK(run_cipher(/*encrypts=*/true, *key_.secret, header, name, bytes, &object[kHeaderEnd]));
    std::memcpy(&object[kMark.size()], &header, sizeof header);
    return object;
  }

  Result<Bytes> decrypt(const std::string& name, Bytes object) const {
    const bool is_first = !name.contains('/');
    const auto damaged = [&] { return fail(Code::corrupt, "checksum", "{} is damaged", name); };
    const auto unfit = [&](std::string_view why) {
      return is_first ? fail(Code::bad_request, "wrong_key", "{} {}", why, key_.option) : damaged();
    };
    if (!key_.secret) {
      if (is_first && object.starts_with(kMark)) return unfit("it is encrypted; give its key with");
      return object;
    }
    if (!object.starts_with(kMark)) return unfit("it is not encrypted, though there is a key in");
    if (object.size() < kHeaderEnd) return damaged();
    Header header{};
    std::memcpy(&header, &object[kMark.size()], sizeof header);
    if (header.key_check != derive(*key_.secret, "check", header.salt))
      return unfit("it is encrypted with another key than that of");
    if (!run_cipher(/*encrypts=*/false, *key_.secret, header, name, std::string_view(object).substr(kHeaderEnd),
                    &object[kHeaderEnd]))
      return damaged();
    object.erase(0, kHeaderEnd);
    return object;
  }

  const std::shared_ptr<ObjectStore> store_;
  const StoreKey key_;
};

}  // namespace

Result<StoreKey> read_store_key(const std::filesystem::path& path, std::string_view option) {
  if (path.empty()) return StoreKey{std::nullopt, option};
  return StoreKey{sign(TH_TRY(read_secret_file(path)), "tallyhost store key"), option};
}

std::shared_ptr<ObjectStore> with_key(std::shared_ptr<ObjectStore> store, const StoreKey& key) {
  return std::make_shared<KeyedStore>(std::move(store), key);
}

}  // namespace th
