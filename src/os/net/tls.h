#pragma once

#include <openssl/bio.h>

#include <filesystem>
#include <memory>
#include <utility>

#include "base/hash.h"
#include "base/limits.h"
#include "base/result.h"

namespace th {

// The files of a TLS folder.
inline constexpr const char* kAuthorityFile = "ca.pem";
inline constexpr const char* kAuthorityKeyFile = "ca.key";
inline constexpr const char* kCertificateFile = "node.pem";
inline constexpr const char* kKeyFile = "node.key";

// OpenSSL's last error on this thread, after what was being done.
std::unexpected<Error> tls_failure(std::string_view doing);

// A node's certificate and whom it trusts. Safe from any thread.
class TlsContext {
 public:
  enum class Purpose : std::uint8_t {
    clients,  // TLS 1.2 or later. Clients show a token, not a certificate.
    peers,    // TLS 1.3, and both sides show a certificate from the cluster's authority.
  };

  static Result<TlsContext> load(const std::filesystem::path& folder, Purpose purpose);

  // When the first of its own, its chain's and its authorities' certificates ends, in seconds since the Unix epoch.
  std::int64_t expires_at_s() const;

 private:
  friend class TlsSession;
  std::shared_ptr<SSL_CTX> context_;
};

// One connection's encryption, without its socket: so a batch of any size still leaves in one system call.
class TlsSession {
 public:
  enum class Side : std::uint8_t { dialling, accepting };

  // AES-GCM loses its margin of safety after about 360 GiB under one key (RFC 8446, section 5.5), which a connection
  // between nodes outlives, and OpenSSL changes no key unasked.
  TlsSession(const TlsContext& context, Side side, std::uint64_t key_life_bytes = 64_GiB);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // Takes all of `received`, and appends the text that it completes. False once the other side has said goodbye.
  Result<bool> decrypt(std::string_view received, Bytes& plain);
  // Text waits until the handshake is over.
  Result<> encrypt(std::string_view plain);
  void say_goodbye();
  // What the calls above want sent.
  Bytes take_output() { return std::exchange(output_, {}); }

  bool established() const;
  // The same at both ends of this session and of no other. Only after the handshake.
  Digest binding() const;

 private:
  static const BIO_METHOD* buffers_method();
  std::unexpected<Error> failure() const;

  SSL* session_;
  const std::uint64_t key_life_bytes_;
  std::uint64_t key_used_bytes_ = 0;
  std::string_view input_;
  Bytes output_;
  Bytes early_text_;
};

}  // namespace th
