#include "os/http/tls_door.h"

#include <sys/socket.h>

#include "os/http/response_writer.h"
#include "pgwire/messages.h"

namespace th {

void TlsDoor::admit(Descriptor socket, Duration patience, Fn<void(std::unique_ptr<Stream>)> enter) {
  Visitor& visitor = visitors_.try_emplace(++admitted_, *this).first->second;
  visitor.number = admitted_;
  if (const auto old = visitors_.find(admitted_ - most_handshakes_); old != visitors_.end()) {
    const TlsSession* const tls = old->second.stream->tls();
    if (tls == nullptr || !tls->established()) old->second.leave(/*entering=*/false);
  }
  visitor.enter = std::move(enter);
  visitor.stream = std::make_unique<Stream>(std::move(socket), nullptr);
  visitor.stream->date_from(loop_.now());  // No request can come before the handshake is answered.
  visitor.stream->attach(loop_, visitor);
  visitor.timer.start(patience, [&visitor] { visitor.leave(/*entering=*/false); });
}

std::size_t TlsDoor::Visitor::on_input(std::string_view bytes) {
  if (stream->tls() != nullptr) return leave(/*entering=*/true), 0;
  if (wants_tls || !pgwire::opens_a_session(bytes)) return start_tls(), 0;
  if (bytes.size() < pgwire::kEncryptionRequestBytes) return 0;
  const auto wish = pgwire::Reader(bytes.substr(sizeof(std::uint32_t))).number<std::uint32_t>();
  if (wish != pgwire::kTlsRequest && wish != pgwire::kGssRequest) return leave(/*entering=*/true), 0;
  stream->write(wish == pgwire::kTlsRequest ? "S" : "N");
  stream->flush();
  if (stream->unsent_bytes() > 0 || bytes.size() > pgwire::kEncryptionRequestBytes)
    leave(/*entering=*/false);  // A client must wait for the answer.
  if (wish == pgwire::kTlsRequest) start_tls();
  return pgwire::kEncryptionRequestBytes;
}

void TlsDoor::Visitor::start_tls() {
  if (leaving || std::exchange(wants_tls, true)) return;
  door.loop_.at_end_of_turn([this] {
    if (!leaving) stream->start_tls(std::make_unique<TlsSession>(door.context_, TlsSession::Side::accepting));
  });
}

void TlsDoor::Visitor::on_end(const Error& cause) {
  if (cause.reason == "plain_http") {
    const HttpResponse hint = transport_refusal({Code::bad_request, "tls_required", "this port needs https://"});
    const Bytes bytes = response_head(hint, /*keep_alive=*/false) + hint.body;
    std::ignore = send(stream->socket(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  }
  leave(/*entering=*/false);
}

void TlsDoor::Visitor::leave(bool entering) {
  if (std::exchange(leaving, true)) return;
  timer.cancel();
  stream->detach();
  door.loop_.at_end_of_turn([this, entering] {
    if (entering) enter(std::move(stream));
    door.visitors_.erase(std::uint64_t{number});
  });
}

}  // namespace th
