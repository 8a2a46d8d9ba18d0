//! The encoding of messages. All integers are little-endian.
//!
//! A frame is its length in four bytes, and then its fields. A number or a flag has eight bytes. A string of bytes has its length
//! in four, and then the bytes. A number or a length with all bits set stands for an optional field that is absent.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use rightlink_client::{Error, Fences};

/// Java's arrays end at twice this.
pub const MAX_BYTES: usize = 1 << 30;
const LENGTH_BYTES: usize = size_of::<u32>();

/// What is left to read of a request.
pub struct Fields(Bytes);

impl Fields {
    /// Takes the first frame out of `input`, if all of it has come.
    pub fn take_from(input: &mut BytesMut) -> Option<Fields> {
        let length = LENGTH_BYTES + u32::from_le_bytes(*input.first_chunk()?) as usize;
        (input.len() >= length).then(|| Fields(input.split_to(length).freeze().slice(LENGTH_BYTES..)))
    }

    pub fn number(&mut self) -> Result<u64, Error> {
        self.0.try_get_u64_le().map_err(|_| malformed())
    }

    pub fn optional_number(&mut self) -> Result<Option<u64>, Error> {
        Ok(Some(self.number()?).filter(|&number| number != u64::MAX))
    }

    pub fn flag(&mut self) -> Result<bool, Error> {
        Ok(self.number()? != 0)
    }

    pub fn optional_bytes(&mut self) -> Result<Option<Bytes>, Error> {
        match self.0.try_get_u32_le() {
            Ok(u32::MAX) => Ok(None),
            Ok(length) if length as usize <= self.0.len() => Ok(Some(self.0.split_to(length as usize))),
            _ => Err(malformed()),
        }
    }

    pub fn bytes(&mut self) -> Result<Bytes, Error> {
        self.optional_bytes()?.ok_or_else(malformed)
    }

    pub fn optional_text(&mut self) -> Result<Option<String>, Error> {
        Ok(self.optional_bytes()?.map(|bytes| String::from_utf8_lossy(&bytes).into_owned()))
    }

    pub fn text(&mut self) -> Result<String, Error> {
        self.optional_text()?.ok_or_else(malformed)
    }

    /// Reads a start and an optional end.
    pub fn range(&mut self) -> Result<Fences, Error> {
        Ok(Fences::new(&self.bytes()?, self.optional_bytes()?.as_deref()))
    }

    /// Reads items until the frame ends.
    pub fn all<T>(&mut self, item: impl Fn(&mut Fields) -> Result<T, Error>) -> Result<Vec<T>, Error> {
        std::iter::from_fn(|| (!self.0.is_empty()).then(|| item(self))).collect()
    }
}

impl From<Bytes> for Fields {
    fn from(bytes: Bytes) -> Fields {
        Fields(bytes)
    }
}

pub fn malformed() -> Error {
    invalid("the library has sent the sidecar a malformed call")
}

pub fn invalid(reason: impl Into<String>) -> Error {
    Error::Invalid { reason: reason.into().into() }
}

/// The fields of a message that is being written.
#[derive(Default)]
pub struct Body(Vec<u8>);

impl Body {
    pub fn number(mut self, number: impl Into<u64>) -> Body {
        self.0.put_u64_le(number.into());
        self
    }

    pub fn optional_number(self, number: Option<impl Into<u64>>) -> Body {
        self.number(number.map_or(u64::MAX, Into::into))
    }

    pub fn bytes(self, bytes: impl AsRef<[u8]>) -> Body {
        self.optional_bytes(Some(bytes))
    }

    pub fn optional_bytes(mut self, bytes: Option<impl AsRef<[u8]>>) -> Body {
        let bytes = bytes.as_ref().map(AsRef::as_ref);
        self.0.put_u32_le(bytes.map_or(u32::MAX, |bytes| bytes.len() as u32));
        self.0.extend_from_slice(bytes.unwrap_or_default());
        self
    }

    pub fn range(self, keys: &Fences) -> Body {
        self.bytes(&keys.low[..]).optional_bytes(keys.high.key().map(|high| &high[..]))
    }

    /// Writes the number of the items, and then each.
    pub fn list<T>(mut self, items: impl IntoIterator<Item = T>, write: impl Fn(Body, T) -> Body) -> Body {
        let (place, mut count) = (self.0.len(), 0u64);
        self = items.into_iter().inspect(|_| count += 1).fold(self.number(0u64), write);
        self.0[place..place + size_of::<u64>()].copy_from_slice(&count.to_le_bytes());
        self
    }

    pub fn error(self, error: &Error) -> Body {
        self.bytes(error.class_name()).bytes(error.to_string().replace('\n', " "))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Adds a frame with these two numbers before the fields.
    pub fn frame_into(&self, output: &mut Vec<u8>, id: u64, kind: u64) {
        output.put_u32_le((2 * size_of::<u64>() + self.0.len()) as u32);
        output.put_u64_le(id);
        output.put_u64_le(kind);
        output.extend_from_slice(&self.0);
    }
}
