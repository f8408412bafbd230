#include "core/link/aes_gcm.h"

#include <gcrypt.h>
#include <sodium.h>

#include <optional>
#include <string>

#include "base/errors.h"

#ifdef SUVI_HAS_IPSEC_MB
#include <intel-ipsec-mb.h>
#endif

namespace suvi {
namespace {

// No datagram can cause such an error, and to continue could send plaintext.
void CheckCipherCall(gcry_error_t error) {
  if (error != 0) throw OperationError(std::string("AES-256-GCM failed: ") + gcry_strerror(error));
}

class GcryptGcm final : public AesGcm {
 public:
  explicit GcryptGcm(const Key& key) {
    static const gcry_error_t initialization_error = [] {
      gcry_check_version(nullptr);
      return gcry_control(GCRYCTL_INITIALIZATION_FINISHED, 0);
    }();
    CheckCipherCall(initialization_error);
    gcry_cipher_hd_t cipher = nullptr;
    CheckCipherCall(gcry_cipher_open(&cipher, GCRY_CIPHER_AES256, GCRY_CIPHER_MODE_GCM, 0));
    cipher_.reset(cipher);
    CheckCipherCall(gcry_cipher_setkey(cipher, key.data(), key.size()));
  }

  Tag Encrypt(const Nonce& nonce, Bytes associated_data, MutableBytes text) override {
    BeginMessage(nonce, associated_data);
    if (!text.empty()) {
      CheckCipherCall(gcry_cipher_encrypt(cipher_.get(), text.data(), text.size(), nullptr, 0));
    }
    return FinishMessage();
  }

  Tag Decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext,
              uint8_t* plaintext) override {
    BeginMessage(nonce, associated_data);
    CheckCipherCall(gcry_cipher_decrypt(cipher_.get(), plaintext, ciphertext.size(),
                                        ciphertext.data(), ciphertext.size()));
    return FinishMessage();
  }

 private:
  void BeginMessage(const Nonce& nonce, Bytes associated_data) {
    CheckCipherCall(gcry_cipher_setiv(cipher_.get(), nonce.data(), nonce.size()));
    CheckCipherCall(
        gcry_cipher_authenticate(cipher_.get(), associated_data.data(), associated_data.size()));
  }

  Tag FinishMessage() {
    Tag tag{};
    CheckCipherCall(gcry_cipher_gettag(cipher_.get(), tag.data(), tag.size()));
    return tag;
  }

  std::unique_ptr<gcry_cipher_handle, void (*)(gcry_cipher_hd_t)> cipher_{nullptr,
                                                                          gcry_cipher_close};
};

#ifdef SUVI_HAS_IPSEC_MB
struct IpsecFunctions {
  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

// Returns nothing on a processor without AES instructions. The functions need no manager, which
// would keep a few hundred KB.
std::optional<IpsecFunctions> SelectIpsecFunctions() {
  const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
  if (!manager) throw std::bad_alloc();
  IMB_ARCH architecture = IMB_ARCH_NONE;
  init_mb_mgr_auto(manager.get(), &architecture);
  if (architecture <= IMB_ARCH_NOAESNI) return std::nullopt;
  return IpsecFunctions{manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec};
}

class IpsecGcm final : public AesGcm {
 public:
  IpsecGcm(const IpsecFunctions& functions, const Key& key) : functions_(functions) {
    functions.expand_key(key.data(), &key_);
  }
  ~IpsecGcm() override { sodium_memzero(&key_, sizeof key_); }

  Tag Encrypt(const Nonce& nonce, Bytes associated_data, MutableBytes text) override {
    return RunCipher(functions_.encrypt, nonce, associated_data, text, text.data());
  }

  Tag Decrypt(const Nonce& nonce, Bytes associated_data, Bytes ciphertext,
              uint8_t* plaintext) override {
    return RunCipher(functions_.decrypt, nonce, associated_data, ciphertext, plaintext);
  }

 private:
  Tag RunCipher(aes_gcm_enc_dec_t function, const Nonce& nonce, Bytes associated_data, Bytes input,
                uint8_t* output) {
    gcm_context_data context;
    Tag tag{};
    function(&key_, &context, output, input.data(), input.size(), nonce.data(),
             associated_data.data(), associated_data.size(), tag.data(), tag.size());
    return tag;
  }

  // The header aligns the type only if LINUX is defined.
  alignas(64) gcm_key_data key_{};
  const IpsecFunctions& functions_;
};
#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::Create(const Key& key) {
#ifdef SUVI_HAS_IPSEC_MB
  static const std::optional<IpsecFunctions> functions = SelectIpsecFunctions();
  if (functions) return std::make_unique<IpsecGcm>(*functions, key);
#endif
  return CreatePortable(key);
}

std::unique_ptr<AesGcm> AesGcm::CreatePortable(const Key& key) {
  return std::make_unique<GcryptGcm>(key);
}

}  // namespace suvi
