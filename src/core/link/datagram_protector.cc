#include "core/link/datagram_protector.h"

#include <gcrypt.h>

#include <algorithm>
#include <string>

#include "base/errors.h"
#include "core/link/keyed_hash.h"
#include "core/wire/byte_io.h"

namespace suvi {
namespace {

constexpr size_t kTokenSize = kDatagramHeaderSize - kFixedHeaderSize;
constexpr size_t kTagSize = kSealedHeaderSize - kFixedHeaderSize;

// No datagram can cause such an error, and to continue could send plaintext.
void CheckCipherCall(gcry_error_t error) {
  if (error != 0)
    throw OperationError(std::string("AES-256-GCM-SIV failed: ") + gcry_strerror(error));
}

gcry_cipher_hd_t CreateCipher() {
  static const gcry_error_t initialization_error = [] {
    gcry_check_version(nullptr);
    return gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0);
  }();
  CheckCipherCall(initialization_error);
  gcry_cipher_hd_t cipher = nullptr;
  CheckCipherCall(gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM_SIV, 0));
  return cipher;
}

}  // namespace

Protection SelectProtection(const SwitchConfig& config, PortIndex port) {
  if (!config.IsRemote(port)) return Protection::kToken;
  return config.key == FabricKey{} ? Protection::kChecksum : Protection::kSealed;
}

void DatagramProtector::CipherDeleter::operator()(gcry_cipher_handle* cipher) const {
  gcry_cipher_close(cipher);
}

void DatagramProtector::StartSession(const SessionSecret& secret) {
  secret_ = secret;
  key_index_.reset();
}

void DatagramProtector::WriteHeader(DatagramKind kind, uint64_t sequence,
                                    uint16_t continuation_size, uint8_t* destination) const {
  WriteRecordsHeader(receiver_port_, {kind, session_hint(), sequence, continuation_size},
                     destination);
  if (protection_ == Protection::kToken) {
    std::copy_n(secret_.begin(), kTokenSize, destination + kFixedHeaderSize);
  }
}

void DatagramProtector::Protect(uint64_t sequence, MutableBytes datagram) {
  uint8_t* authenticator = &datagram[kFixedHeaderSize];
  if (protection_ == Protection::kChecksum) {
    StoreInteger<uint64_t>(authenticator, ComputeDatagramChecksum(sequence, datagram));
  } else if (protection_ == Protection::kSealed) {
    gcry_cipher_hd_t cipher = PrepareCipher(sequence, datagram);
    const MutableBytes payload = datagram.subspan(kSealedHeaderSize);
    CheckCipherCall(gcry_cipher_encrypt(cipher, payload.data(), payload.size(), nullptr, 0));
    CheckCipherCall(gcry_cipher_gettag(cipher, authenticator, kTagSize));
  }
}

std::optional<Bytes> DatagramProtector::Open(uint64_t sequence, Bytes datagram,
                                             std::vector<uint8_t>& buffer) {
  if (datagram.size() <= header_size()) return std::nullopt;
  const uint8_t* authenticator = &datagram[kFixedHeaderSize];
  Bytes payload = datagram.subspan(header_size());
  bool is_valid = false;
  if (protection_ == Protection::kToken) {
    is_valid = std::equal(authenticator, authenticator + kTokenSize, secret_.begin());
  } else if (protection_ == Protection::kChecksum) {
    is_valid = LoadInteger<uint64_t>(authenticator) == ComputeDatagramChecksum(sequence, datagram);
  } else {
    if (buffer.size() < payload.size()) buffer.resize(payload.size());
    gcry_cipher_hd_t cipher = PrepareCipher(sequence, datagram);
    CheckCipherCall(gcry_cipher_ctl(cipher, GCRYCTL_SET_DECRYPTION_TAG,
                                    const_cast<uint8_t*>(authenticator), kTagSize));
    is_valid = gcry_cipher_decrypt(cipher, buffer.data(), buffer.size(), payload.data(),
                                   payload.size()) == 0;
    payload = Bytes(buffer).first(payload.size());
  }
  return is_valid ? std::optional(payload) : std::nullopt;
}

IgnoreReason DatagramProtector::GetFailureReason() const {
  if (protection_ == Protection::kToken) return IgnoreReason::kSession;
  return protection_ == Protection::kSealed ? IgnoreReason::kAuthentication
                                            : IgnoreReason::kChecksum;
}

uint64_t DatagramProtector::ComputeDatagramChecksum(uint64_t sequence, Bytes datagram) const {
  const uint64_t seed = LoadInteger<uint64_t>(secret_.data()) ^ (sequence >> 32);
  return ComputeChecksum(datagram.subspan(header_size()),
                         ComputeChecksum(datagram.first(kFixedHeaderSize), seed));
}

gcry_cipher_handle* DatagramProtector::PrepareCipher(uint64_t sequence, Bytes datagram) {
  if (!cipher_) cipher_.reset(CreateCipher());
  if (const uint64_t key_index = sequence / kSequencesPerKey; key_index != key_index_) {
    std::array<uint8_t, sizeof key_index> index_bytes{};
    StoreInteger<uint64_t>(index_bytes.data(), key_index);
    const auto key = ComputeKeyedHash<32>(secret_, HashPurpose::kCipherKey, {index_bytes});
    CheckCipherCall(gcry_cipher_setkey(cipher_.get(), key.data(), key.size()));
    key_index_ = key_index;
  }
  // Each nonce replaces the handle's key by a derived one, which the reset undoes.
  CheckCipherCall(gcry_cipher_reset(cipher_.get()));
  // Byte 1 of a datagram holds its kind.
  std::array<uint8_t, 12> nonce{datagram[1]};
  StoreInteger<uint64_t>(&nonce[4], sequence);
  CheckCipherCall(gcry_cipher_setiv(cipher_.get(), nonce.data(), nonce.size()));
  CheckCipherCall(gcry_cipher_authenticate(cipher_.get(), datagram.data(), kFixedHeaderSize));
  return cipher_.get();
}

}  // namespace suvi
