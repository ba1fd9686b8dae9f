//! The protection of TLS 1.3 records with AES-128-GCM, in one direction (RFC 8446, sections 5.2 and 5.3).

use aws_lc_rs::aead as aws;
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::{ConnectionTrafficSecrets, ContentType, Error};

pub const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
/// What a record adds to its content: a header, the content's type and a tag.
pub const OVERHEAD: usize = HEADER_BYTES + 1 + TAG_BYTES;
/// The most content in one record.
pub const RECORD_BYTES: usize = 16 << 10;
/// How every protected record begins. Its length follows.
const PREFIX: [u8; 3] = [23, 3, 3];
/// The most records that one key may seal (section 5.5).
const RECORDS_PER_KEY: u64 = 1 << 24;

/// Both make the same bytes. aws-lc has vector AES code only for AVX-512, and `ring` only for AVX2. Each is twice as fast
/// as the other there, although `ring` works only in place, and so needs a copy.
#[derive(Clone, Copy, Debug)]
pub enum Library {
    AwsLc,
    Ring,
}

impl Library {
    pub fn fastest() -> Library {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512vl") {
            return Library::Ring;
        }
        Library::AwsLc
    }
}

enum Key {
    AwsLc(aws::LessSafeKey),
    Ring(Box<ring::aead::LessSafeKey>),
}

pub struct Cipher {
    key: Key,
    iv: Iv,
    /// The number of the next record. Only [`Cipher::next_nonce`] reads it for a nonce, so none is used twice.
    sequence: u64,
}

/// The length of the record that `bytes` begin with, once they have its header.
pub fn record_len(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[a, b, c, high, low]) = bytes.first_chunk() else { return Ok(None) };
    let len = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    let is_sound = [a, b, c] == PREFIX && (OVERHEAD..=OVERHEAD + RECORD_BYTES).contains(&len);
    if is_sound { Ok(Some(len)) } else { Err(Error::DecryptError) }
}

impl Cipher {
    pub fn new(library: Library, (sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Cipher {
        const FITS: &str = "the only suite is AES-128-GCM";
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { unreachable!("{FITS}") };
        let key = match library {
            Library::AwsLc => Key::AwsLc(aws::LessSafeKey::new(
                aws::UnboundKey::new(&aws::AES_128_GCM, key.as_ref()).expect(FITS),
            )),
            Library::Ring => {
                let key = ring::aead::UnboundKey::new(&ring::aead::AES_128_GCM, key.as_ref()).expect(FITS);
                Key::Ring(Box::new(ring::aead::LessSafeKey::new(key)))
            }
        };
        Cipher { key, iv, sequence }
    }

    /// Whether it is time for a new key. Half of its records are then left.
    pub fn is_worn(&self) -> bool {
        self.sequence >= RECORDS_PER_KEY / 2
    }

    #[cfg(test)]
    pub fn wear_out(&mut self) {
        self.sequence = RECORDS_PER_KEY / 2 - 1;
    }

    fn next_nonce(&mut self) -> [u8; 12] {
        self.sequence += 1;
        Nonce::new(&self.iv, self.sequence - 1).0
    }

    /// Puts a record at the start of `into`, and returns its length.
    pub fn seal(&mut self, kind: ContentType, content: &[u8], into: &mut [u8]) -> usize {
        assert!(content.len() <= RECORD_BYTES && self.sequence < RECORDS_PER_KEY);
        let (len, nonce, kind) = (content.len() + OVERHEAD, self.next_nonce(), u8::from(kind));
        let (header, rest) = into[..len].split_at_mut(HEADER_BYTES);
        header[..PREFIX.len()].copy_from_slice(&PREFIX);
        header[PREFIX.len()..].copy_from_slice(&(rest.len() as u16).to_be_bytes());
        match &self.key {
            Key::AwsLc(key) => {
                let (nonce, (text, end)) =
                    (aws::Nonce::assume_unique_for_key(nonce), rest.split_at_mut(content.len()));
                let sealed =
                    key.seal_out_of_place_scatter(nonce, aws::Aad::from(header), content, text, &[kind], end);
                sealed.expect("the lengths fit");
            }
            Key::Ring(key) => {
                let (text, end) = rest.split_at_mut(content.len() + 1);
                text[..content.len()].copy_from_slice(content);
                text[content.len()] = kind;
                let nonce = ring::aead::Nonce::assume_unique_for_key(nonce);
                let tag = key.seal_in_place_separate_tag(nonce, ring::aead::Aad::from(header), text);
                end.copy_from_slice(tag.expect("a record is short").as_ref());
            }
        }
        len
    }

    /// Opens a whole record at the start of `into`, which must have room for one byte more than its content. Returns the
    /// content's type and length. After an error, `into` may hold anything.
    pub fn open(&mut self, record: &[u8], into: &mut [u8]) -> Result<(ContentType, usize), Error> {
        let (header, rest) = record.split_at(HEADER_BYTES);
        let (text, &tag) = rest.split_last_chunk::<TAG_BYTES>().expect("its length has been checked");
        let (nonce, into) = (self.next_nonce(), &mut into[..text.len()]);
        let is_authentic = match &self.key {
            Key::AwsLc(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce);
                key.open_separate_gather(nonce, aws::Aad::from(header), text, &tag, into).is_ok()
            }
            Key::Ring(key) => {
                into.copy_from_slice(text);
                let (nonce, header) =
                    (ring::aead::Nonce::assume_unique_for_key(nonce), ring::aead::Aad::from(header));
                key.open_in_place_separate_tag(nonce, header, tag.into(), into, 0..).is_ok()
            }
        };
        if !is_authentic {
            return Err(Error::DecryptError);
        }
        // The type follows the content, and zeros may follow that.
        let len = into.iter().rposition(|&byte| byte != 0).ok_or(Error::DecryptError)?;
        Ok((into[len].into(), len))
    }
}
