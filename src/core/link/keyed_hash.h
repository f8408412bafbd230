#pragma once

#include <sodium.h>

#include <array>
#include <initializer_list>

#include "base/units.h"

namespace suvi {

// Separates the uses of one key.
enum class HashPurpose : uint8_t {
  kNonce,
  kHelloMac,
  kSessionSecret,
  kCipherKey,
  kHeartbeatKey,
  kSessionTag,
  kNonceKey,
  kHeaderMask,
};

// Keyed BLAKE2b (RFC 7693) of `purpose` and the concatenated `parts`.
template <size_t kSize>
std::array<uint8_t, kSize> ComputeKeyedHash(Bytes key, HashPurpose purpose,
                                            std::initializer_list<Bytes> parts) {
  crypto_generichash_state state;
  crypto_generichash_init(&state, key.data(), key.size(), kSize);
  const auto purpose_byte = static_cast<uint8_t>(purpose);
  crypto_generichash_update(&state, &purpose_byte, 1);
  for (const Bytes part : parts) crypto_generichash_update(&state, part.data(), part.size());
  std::array<uint8_t, kSize> hash{};
  crypto_generichash_final(&state, hash.data(), kSize);
  return hash;
}

}  // namespace suvi
