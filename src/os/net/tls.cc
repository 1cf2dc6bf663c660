#include "os/net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <ctime>

#include "base/check.h"
#include "os/net/secret.h"

namespace th {
namespace {

// A certificate that peers would refuse is better refused at the start, with its name.
Result<> verify_own_certificate(SSL_CTX* context, const std::string& path) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  for (const int purpose : {X509_PURPOSE_SSL_SERVER, X509_PURPOSE_SSL_CLIENT}) {
    X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context), chain);
    X509_STORE_CTX_set_purpose(check.get(), purpose);
    if (X509_verify_cert(check.get()) != 1) {
      return fail(Code::failed, "tls", "peers would refuse {}: {}", path,
                  X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get())));
    }
    X509_STORE_CTX_cleanup(check.get());
  }
  return {};
}

std::int64_t expiry_s(const X509* certificate) {
  std::tm expiry{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &expiry);
  return timegm(&expiry);
}

// PostgreSQL's clients insist on their protocol's name if they start with TLS. No other client needs an answer.
int choose_protocol(SSL* /*session*/, const unsigned char** chosen, unsigned char* size, const unsigned char* offered,
                    unsigned offered_bytes, void* /*context*/) {
  if (std::string_view(reinterpret_cast<const char*>(offered), offered_bytes) != "\x0apostgresql")
    return SSL_TLSEXT_ERR_NOACK;
  *size = offered[0];
  *chosen = offered + 1;
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

std::unexpected<Error> tls_failure(std::string_view doing) {
  const unsigned long code = ERR_peek_error();
  const char* const reason = ERR_reason_error_string(code);
  const std::string cause = ERR_SYSTEM_ERROR(code) ? std::generic_category().message(ERR_GET_REASON(code))
                                                   : (reason != nullptr ? reason : "unknown cause");
  ERR_clear_error();
  return fail(Code::failed, "tls", "{}: {}", doing, cause);
}

Result<TlsContext> TlsContext::load(const std::filesystem::path& folder, Purpose purpose) {
  TlsContext tls;
  tls.context_.reset(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* const context = tls.context_.get();
  const std::string certificate = folder / kCertificateFile;
  const std::string key = folder / kKeyFile;
  const std::string authority = folder / kAuthorityFile;
  if (SSL_CTX_use_certificate_chain_file(context, certificate.c_str()) != 1) {
    return tls_failure("cannot load " + certificate);
  }
  TH_TRY(check_private(key));
  if (SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return tls_failure("cannot load " + key);
  }
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_min_proto_version(context, purpose == Purpose::peers ? TLS1_3_VERSION : TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context, purpose == Purpose::peers ? 0 : 1);
  if (purpose == Purpose::clients) SSL_CTX_set_alpn_select_cb(context, choose_protocol, nullptr);
  if (purpose == Purpose::peers) {
    if (SSL_CTX_load_verify_file(context, authority.c_str()) != 1) return tls_failure("cannot load " + authority);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    TH_TRY(verify_own_certificate(context, certificate));
  }
  return tls;
}

std::int64_t TlsContext::expires_at_s() const {
  std::int64_t earliest_s = expiry_s(SSL_CTX_get0_certificate(context_.get()));
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context_.get(), static_cast<void*>(&chain));
  STACK_OF(X509)* const authorities = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context_.get()));
  for (const auto* list : {chain, authorities}) {
    for (int at = 0; at < sk_X509_num(list); ++at) earliest_s = std::min(earliest_s, expiry_s(sk_X509_value(list, at)));
  }
  sk_X509_pop_free(authorities, X509_free);
  return earliest_s;
}

// Lets OpenSSL read from input_ and append to output_.
const BIO_METHOD* TlsSession::buffers_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* const made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "buffers");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* out, std::size_t room, std::size_t* count) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *count = input.copy(out, room);
      input.remove_prefix(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* bytes, std::size_t size, std::size_t* count) {
      static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(bytes, size);
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return made;
  }();
  return method;
}

TlsSession::TlsSession(const TlsContext& context, Side side, std::uint64_t key_life_bytes)
    : session_(SSL_new(context.context_.get())), key_life_bytes_(key_life_bytes) {
  BIO* const buffers = BIO_new(buffers_method());
  TH_CHECK(session_ != nullptr && buffers != nullptr);
  BIO_set_data(buffers, this);
  SSL_set_bio(session_, buffers, buffers);
  if (side == Side::accepting) {
    SSL_set_accept_state(session_);
  } else {
    SSL_set_connect_state(session_);
    SSL_do_handshake(session_);
  }
}

TlsSession::~TlsSession() { SSL_free(session_); }

Result<bool> TlsSession::decrypt(std::string_view received, Bytes& plain) {
  input_ = received;
  ERR_clear_error();  // SSL_get_error() would blame this session for an earlier error of the thread.
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  int state = SSL_ERROR_WANT_READ;
  while (!input_.empty() || SSL_pending(session_) > 0) {
    std::size_t count = 0;
    if (SSL_read_ex(session_, record.data(), record.size(), &count) != 1) {
      state = SSL_get_error(session_, 0);
      if (state != SSL_ERROR_WANT_READ) break;
    }
    plain.append(record.data(), count);
  }
  input_ = {};
  if (state != SSL_ERROR_WANT_READ && state != SSL_ERROR_ZERO_RETURN) return failure();
  if (!early_text_.empty()) TH_TRY(encrypt(std::exchange(early_text_, {})));
  return state == SSL_ERROR_WANT_READ;
}

Result<> TlsSession::encrypt(std::string_view plain) {
  if (SSL_is_init_finished(session_) != 1) {
    early_text_ += plain;
    return {};
  }
  if (plain.empty()) return {};
  key_used_bytes_ += plain.size();
  if (key_used_bytes_ > key_life_bytes_ && SSL_version(session_) == TLS1_3_VERSION) {
    if (SSL_key_update(session_, SSL_KEY_UPDATE_NOT_REQUESTED) != 1) return failure();
    key_used_bytes_ = plain.size();
  }
  output_.reserve(output_.size() + plain.size() + plain.size() / 512 + 64);
  std::size_t count = 0;
  if (SSL_write_ex(session_, plain.data(), plain.size(), &count) != 1) return failure();
  return {};
}

void TlsSession::say_goodbye() {
  if (SSL_is_init_finished(session_) == 1 && SSL_shutdown(session_) < 0) ERR_clear_error();
}

bool TlsSession::established() const { return SSL_is_init_finished(session_) == 1; }

Digest TlsSession::binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
  Digest binding{};
  TH_CHECK(SSL_export_keying_material(session_, binding.data(), binding.size(), kLabel.data(), kLabel.size(), nullptr,
                                      0, 0) == 1);
  return binding;
}

std::unexpected<Error> TlsSession::failure() const {
  if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_HTTP_REQUEST) {
    ERR_clear_error();
    return fail(Code::failed, "plain_http", "it sent plain HTTP");
  }
  const long verdict = SSL_get_verify_result(session_);
  if (verdict == X509_V_OK) return tls_failure("TLS failed");
  ERR_clear_error();
  return fail(Code::failed, "tls", "its certificate is not trusted: {}", X509_verify_cert_error_string(verdict));
}

}  // namespace th
