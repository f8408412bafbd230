#include "core/link/session.h"

#include <sodium.h>

#include <algorithm>
#include <utility>

namespace suvi {

Session::Session(SwitchContext& context, SwitchId neighbor)
    : context_(context), neighbor_(neighbor) {
  Renew();
}

void Session::Renew() {
  nonce_ = context_.random() | 1;
  neighbor_nonce_ = 0;
  is_up_ = false;
  is_neighbor_up_ = false;
  is_hello_due_ = true;
}

bool Session::HandleHello(const Hello& hello) {
  const Mac expected = ComputeMac(Purpose::kHello, false, hello.nonce, hello.echoed_nonce);
  if (hello.nonce == 0 || crypto_verify_16(expected.data(), hello.mac.data()) != 0) return false;
  if (hello.nonce != neighbor_nonce_) {
    const bool is_delayed = std::count(seen_nonces_.begin(), seen_nonces_.end(), hello.nonce) > 0;
    if (is_up_ && is_delayed) return true;
    if (is_up_) Renew();
    std::shift_right(seen_nonces_.begin(), seen_nonces_.end(), 1);
    seen_nonces_.front() = hello.nonce;
    neighbor_nonce_ = hello.nonce;
    send_token_ =
        LoadInteger<uint64_t>(ComputeMac(Purpose::kToken, true, nonce_, neighbor_nonce_).data());
    receive_token_ =
        LoadInteger<uint64_t>(ComputeMac(Purpose::kToken, false, neighbor_nonce_, nonce_).data());
    is_hello_due_ = true;
  }
  if (hello.echoed_nonce == nonce_) is_up_ = true;
  return true;
}

bool Session::HandleToken(uint64_t token) {
  if (neighbor_nonce_ == 0 || token != receive_token_) return false;
  is_neighbor_up_ = true;
  is_up_ = true;
  return true;
}

std::optional<Hello> Session::PollHello(bool is_period_start) {
  const bool is_due = std::exchange(is_hello_due_, false) || is_period_start;
  if (!is_due || is_neighbor_up_) return std::nullopt;
  return Hello{nonce_, neighbor_nonce_, ComputeMac(Purpose::kHello, true, nonce_, neighbor_nonce_)};
}

Session::Mac Session::ComputeMac(Purpose purpose, bool is_outgoing, uint64_t sender_nonce,
                                 uint64_t receiver_nonce) const {
  const SwitchConfig& config = context_.config;
  std::array<uint8_t, 21> message{};
  ByteWriter writer(message.data());
  writer.Write<uint8_t>(static_cast<uint8_t>(purpose));
  writer.Write<uint16_t>(is_outgoing ? config.id : neighbor_);
  writer.Write<uint16_t>(is_outgoing ? neighbor_ : config.id);
  writer.Write<uint64_t>(sender_nonce);
  writer.Write<uint64_t>(receiver_nonce);
  Mac mac{};
  crypto_generichash(mac.data(), mac.size(), message.data(), message.size(), config.key.data(),
                     config.key.size());
  return mac;
}

}  // namespace suvi
