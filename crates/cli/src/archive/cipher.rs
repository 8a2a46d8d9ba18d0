//! Encrypting a backup's files: AES-256-GCM, under a key that HKDF derives for each file from the operator's and a random salt.

use std::path::Path;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};

use crate::failure::{Exit, Result};

const SALT_BYTES: usize = 32;

#[derive(Clone)]
pub struct Cipher([u8; 32]);

impl Cipher {
    /// Reads a key of 64 hexadecimal digits.
    pub fn from_file(path: &Path) -> Result<Cipher> {
        let shown = path.display();
        let bytes = std::fs::read(path)
            .map_err(|error| Exit::BadInput.because(format!("cannot read {shown}: {error}.")))?;
        let key =
            hex::decode(encoding_rs::UTF_8.decode(&bytes).0.trim()).ok().and_then(|key| key.try_into().ok());
        key.map(Cipher).ok_or_else(|| {
            Exit::BadInput.because(format!(
                "{shown} must hold 64 hexadecimal digits, as `openssl rand -hex 32` prints them."
            ))
        })
    }

    pub(super) fn encrypt(&self, mut file: Vec<u8>) -> Vec<u8> {
        let salt: [u8; SALT_BYTES] = rand::random();
        let (key, nonce) = self.key_for(&salt);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut file).expect("a file is smaller than 64 GiB");
        file.extend(salt);
        file
    }

    /// Returns `None` if another key encrypted it, or if it was altered.
    pub(super) fn decrypt(&self, encrypted: &[u8]) -> Option<Vec<u8>> {
        let (file, salt) = encrypted.split_last_chunk()?;
        let ((key, nonce), mut file) = (self.key_for(salt), file.to_vec());
        let length = key.open_in_place(nonce, Aad::empty(), &mut file).ok()?.len();
        file.truncate(length);
        Some(file)
    }

    /// The nonce can be constant, since each key encrypts one file.
    fn key_for(&self, salt: &[u8; SALT_BYTES]) -> (LessSafeKey, Nonce) {
        let secret = Salt::new(HKDF_SHA256, salt).extract(&self.0);
        let key = secret
            .expand(&[b"rightlink backup"], &AES_256_GCM)
            .expect("one key is within what HKDF can give");
        (LessSafeKey::new(UnboundKey::from(key)), Nonce::assume_unique_for_key([0; NONCE_LEN]))
    }
}
