//! Protobuf's fields in a slice of bytes, in the order of their numbers, as the [shortcut](super::shortcut) needs them.

/// Returns what begins the field with this number, if it is a varint.
pub const fn number_key(field: u64) -> u64 {
    field << 3
}

pub const fn fixed_key(field: u64) -> u64 {
    field << 3 | 1
}

pub const fn bytes_key(field: u64) -> u64 {
    field << 3 | 2
}

/// Each method returns `None` if the message is cut short or is not what it expects.
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn new(message: &'a [u8]) -> Reader<'a> {
        Reader(message)
    }

    /// Reads the next field's value if it has this key, which must take at most two bytes.
    #[inline(always)]
    pub fn optional<T>(&mut self, key: u64, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<Option<T>> {
        let rest = match u8::try_from(key) {
            Ok(key @ ..0x80) => self.0.strip_prefix(&[key]),
            _ => self.0.strip_prefix(&[key as u8 | 0x80, (key >> 7) as u8]),
        };
        let Some(rest) = rest else { return Some(None) };
        self.0 = rest;
        read(self).map(Some)
    }

    #[inline(always)]
    pub fn number_or_zero(&mut self, key: u64) -> Option<u64> {
        Some(self.optional(key, Reader::number)?.unwrap_or(0))
    }

    #[inline(always)]
    pub fn bytes_or_empty(&mut self, key: u64) -> Option<&'a [u8]> {
        Some(self.optional(key, Reader::bytes)?.unwrap_or_default())
    }

    #[inline(always)]
    pub fn number(&mut self) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = *self.0.split_off_first()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return (shift < 63 || byte < 2).then_some(number);
            }
            shift = Some(shift + 7).filter(|&shift| shift < u64::BITS)?;
        }
    }

    #[inline(always)]
    pub fn small<T: TryFrom<u64>>(&mut self) -> Option<T> {
        self.number()?.try_into().ok()
    }

    #[inline(always)]
    pub fn fixed(&mut self) -> Option<u64> {
        Some(u64::from_le_bytes(self.0.split_off(..8)?.try_into().ok()?))
    }

    #[inline(always)]
    pub fn bytes(&mut self) -> Option<&'a [u8]> {
        let len: usize = self.small()?;
        self.0.split_off(..len)
    }

    /// Requires that nothing is left.
    #[inline(always)]
    pub fn end(&self) -> Option<()> {
        self.0.is_empty().then_some(())
    }
}

pub struct Writer<'a>(&'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    pub fn new(out: &mut Vec<u8>) -> Writer<'_> {
        Writer(out)
    }

    #[inline(always)]
    pub fn number(&mut self, key: u64, number: u64) {
        self.varint(key);
        self.varint(number);
    }

    #[inline(always)]
    pub fn unless_zero(&mut self, key: u64, number: u64) {
        if number != 0 {
            self.number(key, number);
        }
    }

    #[inline(always)]
    pub fn fixed_unless_zero(&mut self, key: u64, number: u64) {
        if number != 0 {
            self.varint(key);
            self.0.extend_from_slice(&number.to_le_bytes());
        }
    }

    #[inline(always)]
    pub fn bytes(&mut self, key: u64, bytes: &[u8]) {
        self.number(key, bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    #[inline(always)]
    pub fn unless_empty(&mut self, key: u64, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.bytes(key, bytes);
        }
    }

    /// Writes a message that is usually shorter than 128 bytes. A longer one is moved once it has been written.
    #[inline(always)]
    pub fn message(&mut self, key: u64, write: impl FnOnce(&mut Self)) {
        self.number(key, 0);
        let start = self.0.len();
        write(self);
        match u8::try_from(self.0.len() - start) {
            Ok(len @ ..0x80) => self.0[start - 1] = len,
            _ => {
                let message = self.0.split_off(start);
                self.0.pop();
                self.varint(message.len() as u64);
                self.0.extend(message);
            }
        }
    }

    /// Writes a message of any length, whose fields 1 and 2 are these.
    #[inline(always)]
    pub fn pair(&mut self, key: u64, [first, second]: [Option<&[u8]>; 2]) {
        self.pair_with(
            key,
            first.map(<[u8]>::len),
            |out| out.extend_from_slice(first.unwrap_or_default()),
            second,
        );
    }

    /// Does the same with a first field of this length, which `append` writes.
    #[inline(always)]
    pub fn pair_with(
        &mut self,
        key: u64,
        first_len: Option<usize>,
        append: impl FnOnce(&mut Vec<u8>),
        second: Option<&[u8]>,
    ) {
        let field_len = |len: Option<usize>| len.map_or(0, |len| 1 + prost::length_delimiter_len(len) + len);
        self.number(key, (field_len(first_len) + field_len(second.map(<[u8]>::len))) as u64);
        if let Some(len) = first_len {
            self.number(bytes_key(1), len as u64);
            append(self.0);
        }
        second.into_iter().for_each(|second| self.bytes(bytes_key(2), second));
    }

    #[inline(always)]
    fn varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }
}
