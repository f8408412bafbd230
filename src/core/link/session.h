#pragma once

#include "core/runtime/switch_context.h"
#include "core/wire/datagram.h"

namespace suvi {

// Proves that a link works in both directions, as BFD's three-way handshake does (RFC 5880).
//
// An end is up once the neighbor has echoed its nonce. It draws a new nonce whenever it goes down,
// and its hellos with that nonce take the neighbor down too, so a one-way cut costs one dead
// interval. Both nonces and the fabric's key yield the token of each direction, so nothing from an
// earlier session is accepted.
class Session {
 public:
  Session(SwitchContext& context, SwitchId neighbor);

  [[nodiscard]] bool is_up() const { return is_up_; }
  [[nodiscard]] uint64_t send_token() const { return send_token_; }
  // Whether an authentic `hello` belongs to the current session.
  [[nodiscard]] bool IsProof(const Hello& hello) const {
    return hello.nonce == neighbor_nonce_ && hello.echoed_nonce == nonce_;
  }

  // Returns false if the hello is not authentic.
  bool HandleHello(const Hello& hello);
  // Returns false if `token` is not this session's.
  bool HandleToken(uint64_t token);
  void Renew();

  // Returns the hello to send now, if any. Call it with `is_period_start` once a probe period.
  std::optional<Hello> PollHello(bool is_period_start);

 private:
  using Mac = decltype(Hello::mac);
  enum class Purpose : uint8_t { kHello, kToken };

  [[nodiscard]] Mac ComputeMac(Purpose purpose, bool is_outgoing, uint64_t sender_nonce,
                               uint64_t receiver_nonce) const;

  SwitchContext& context_;
  SwitchId neighbor_;
  uint64_t nonce_ = 0;
  uint64_t neighbor_nonce_ = 0;
  // The neighbor's latest nonces, so that a delayed hello does not end a later session.
  std::array<uint64_t, 8> seen_nonces_{};
  uint64_t send_token_ = 0;
  uint64_t receive_token_ = 0;
  bool is_up_ = false;
  bool is_neighbor_up_ = false;
  bool is_hello_due_ = false;
};

}  // namespace suvi
