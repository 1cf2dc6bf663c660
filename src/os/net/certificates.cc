#include "os/net/certificates.h"

#include <absl/strings/ascii.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"
#include "os/disk/local_files.h"
#include "os/disk/posix_files.h"
#include "os/net/secret.h"
#include "os/net/tls.h"

namespace th {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kAuthorityDays = 20 * 365;

template <class T, auto kFree>
using Owned = std::unique_ptr<T, decltype([](T* object) { kFree(object); })>;
using Buffer = Owned<BIO, BIO_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Extensions = std::vector<std::pair<int, std::string>>;

struct Identity {
  Key key;
  Certificate certificate;
};

// Signed by `issuer`, or else by itself.
Result<Identity> issue(const std::string& name, unsigned days, const Extensions& extensions, const Identity* issuer) {
  Identity made{Key(EVP_EC_gen("P-256")), Certificate(X509_new())};
  TH_CHECK(made.key && made.certificate);
  if (issuer == nullptr) issuer = &made;
  X509* const certificate = made.certificate.get();
  const Owned<BIGNUM, BN_free> serial(BN_bin2bn(random_digest().data(), 16, nullptr));
  X509_set_version(certificate, X509_VERSION_3);
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate));
  X509_time_adj_ex(X509_getm_notBefore(certificate), -2, 0, nullptr);  // For machines whose clocks are behind.
  X509_time_adj_ex(X509_getm_notAfter(certificate), static_cast<int>(days), 0, nullptr);
  X509_set_pubkey(certificate, made.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                             reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> made_extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    if (!made_extension || X509_add_ext(certificate, made_extension.get(), -1) != 1) return tls_failure(value);
  }
  if (X509_sign(certificate, issuer->key.get(), EVP_sha256()) == 0) return tls_failure("cannot sign the certificate");
  return made;
}

template <class Print>
Result<> write_pem(const fs::path& path, Print print) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  if (print(buffer.get()) != 1) return tls_failure("cannot write " + path.string());
  char* text = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &text));
  return write_private_file(path, {text, size});
}

Result<> write_key(const fs::path& path, const Key& key) {
  return write_pem(
      path, [&](BIO* out) { return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr); });
}

Result<> write_certificate(const fs::path& path, const Certificate& certificate) {
  TH_TRY(write_pem(path, [&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); }));
  std::error_code ignored;
  fs::permissions(path, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add, ignored);
  return {};
}

Buffer reader_of(const std::string& pem) { return Buffer(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()))); }

// While a cluster changes its authority, ca.pem holds two. Null if this key's is not among them.
Certificate find_certificate(const std::string& pem, const Key& key) {
  const Buffer reader = reader_of(pem);
  Certificate found;
  do {
    found.reset(PEM_read_bio_X509(reader.get(), nullptr, nullptr, nullptr));
  } while (found && X509_check_private_key(found.get(), key.get()) != 1);
  ERR_clear_error();
  return found;
}

Result<Identity> load_authority(const fs::path& folder) {
  const std::string key_pem = TH_TRY(read_local_file(folder / kAuthorityKeyFile));
  Key key(PEM_read_bio_PrivateKey(reader_of(key_pem).get(), nullptr, nullptr, nullptr));
  if (!key) return tls_failure("cannot use the authority in " + folder.string());
  Certificate certificate = find_certificate(TH_TRY(read_local_file(folder / kAuthorityFile)), key);
  if (!certificate) return fail(Code::failed, "tls", "in {}, ca.key belongs to nothing in ca.pem", folder.string());
  return Identity{std::move(key), std::move(certificate)};
}

// An authority is never replaced: the certificates that it has signed would stop working.
Result<Identity> open_authority(const fs::path& folder) {
  std::error_code ignored;
  if (fs::exists(folder / kAuthorityFile, ignored) || fs::exists(folder / kAuthorityKeyFile, ignored))
    return load_authority(folder);
  Identity authority = TH_TRY(issue("Tallyhost authority " + make_secret().substr(0, 8), kAuthorityDays,
                                    {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                     {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                     {NID_subject_key_identifier, "hash"}},
                                    nullptr));
  TH_TRY(write_key(folder / kAuthorityKeyFile, authority.key));
  TH_TRY(write_certificate(folder / kAuthorityFile, authority.certificate));
  return authority;
}

// A ca.pem that is there stays as it is, since other nodes may have the certificates of any authority in it.
Result<> trust(const fs::path& folder, const Identity& authority) {
  const fs::path path = folder / kAuthorityFile;
  const Result<std::string> trusted = read_local_file(path);
  if (!trusted && trusted.error().code == Code::not_found) return write_certificate(path, authority.certificate);
  if (find_certificate(TH_TRY(trusted), authority.key)) return {};
  return fail(Code::conflict, "other_authority",
              "{} is of another authority; append the new one's ca.pem to it, or delete it", path.string());
}

Result<std::string> alternative_names(const std::vector<std::string>& hosts) {
  if (hosts.empty()) return fail(Code::bad_request, "hosts", "a certificate needs a host name or an IP address");
  std::string names;
  for (const std::string& host : hosts) {
    const bool numeric = Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>(a2i_IPADDRESS(host.c_str())) != nullptr;
    const auto in_name = [](char c) { return absl::ascii_isalnum(c) || std::string_view("-._*").contains(c); };
    if (!numeric && (host.empty() || !std::ranges::all_of(host, in_name))) {
      return fail(Code::bad_request, "hosts", "'{}' is neither a host name nor an IP address", host);
    }
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", numeric ? "IP" : "DNS", host);
  }
  return names;
}

}  // namespace

Result<> make_certificates(const fs::path& folder, const std::vector<std::string>& hosts, unsigned days,
                           const fs::path& authority_folder) {
  const std::string names = TH_TRY(alternative_names(hosts));
  const fs::path& home = authority_folder.empty() ? folder : authority_folder;
  for (const fs::path& needed : {folder, home}) {
    std::error_code error;
    if (fs::create_directories(needed, error); error) return system_failure("create", needed, error.value());
  }
  const Identity authority = TH_TRY(open_authority(home));
  const Identity node = TH_TRY(issue("Tallyhost node", days,
                                     {{NID_basic_constraints, "critical,CA:FALSE"},
                                      {NID_key_usage, "critical,digitalSignature"},
                                      {NID_ext_key_usage, "serverAuth,clientAuth"},
                                      {NID_subject_key_identifier, "hash"},
                                      {NID_authority_key_identifier, "keyid"},
                                      {NID_subject_alt_name, names}},
                                     &authority));
  TH_TRY(trust(folder, authority));
  TH_TRY(write_key(folder / kKeyFile, node.key));
  return write_certificate(folder / kCertificateFile, node.certificate);
}

}  // namespace th
