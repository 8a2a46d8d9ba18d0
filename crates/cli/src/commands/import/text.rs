//! The input as numbered lines of text.

use std::io::{self, BufRead, BufReader, Read};

use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;

/// More than the largest record takes when every byte of it is escaped.
pub const MAX_RECORD_TEXT: usize = 1 << 20;
const NOT_UTF_8: &str =
    "it is not text in UTF-8. Name its encoding, as in --encoding windows-1252 or --encoding utf-16le";

/// Counts lines as an editor does: each ends with a line feed, a carriage return, or the two together.
pub struct Text<'a> {
    input: Box<dyn BufRead + 'a>,
    number: u64,
    /// A decoder writes U+FFFD for the bytes that it cannot read.
    is_decoded: bool,
    is_broken: bool,
    if_not_text: &'static str,
}

impl<'a> Text<'a> {
    /// A byte order mark names the encoding, or else `encoding` does. With neither, the input must be UTF-8.
    pub fn new(input: impl Read + 'a, encoding: Option<&'static Encoding>) -> Text<'a> {
        let mut decoder = DecodeReaderBytesBuilder::new();
        decoder.encoding(encoding).bom_override(true).strip_bom(true).utf8_passthru(true);
        let input = Box::new(BufReader::with_capacity(1 << 16, decoder.build(input)));
        Text { input, number: 0, is_decoded: encoding.is_some(), is_broken: false, if_not_text: NOT_UTF_8 }
    }

    /// Does the same for a command that has no `--encoding`.
    pub fn without_flag(input: impl Read + 'a) -> Text<'a> {
        Text {
            if_not_text: "it is not text in UTF-8, or in UTF-16 with a byte order mark. Save it as UTF-8",
            ..Text::new(input, None)
        }
    }

    /// Returns the first bytes, which are still to be read afterwards.
    pub fn peek(&mut self) -> io::Result<Vec<u8>> {
        let (mut head, mut rest) = (Vec::new(), std::mem::replace(&mut self.input, Box::new(io::empty())));
        rest.by_ref().take(8192).read_to_end(&mut head)?;
        self.input = Box::new(io::Cursor::new(head.clone()).chain(rest));
        Ok(head)
    }

    /// Returns the rest as UTF-8, for a format in which lines mean nothing.
    pub fn unsplit(&mut self) -> &mut (dyn BufRead + 'a) {
        &mut self.input
    }

    /// Turns bytes of this input into text.
    pub fn decoded(&self, bytes: Vec<u8>) -> Result<String, String> {
        match String::from_utf8(bytes) {
            Ok(text) if self.is_decoded && text.contains('\u{fffd}') => {
                Err("it is not in the --encoding that was given".into())
            }
            Ok(text) if memchr::memchr(0, text.as_bytes()).is_none() => Ok(text),
            _ => Err(self.if_not_text.into()),
        }
    }

    fn read_line(&mut self) -> io::Result<Vec<u8>> {
        let mut line = Vec::new();
        loop {
            let buffer = self.input.fill_buf()?;
            let length = match (line.last(), buffer.first()) {
                (Some(b'\r'), Some(b'\n')) => 1,
                (Some(b'\r'), _) | (_, None) => return Ok(line),
                _ => memchr::memchr2(b'\r', b'\n', buffer).map_or(buffer.len(), |end| end + 1),
            };
            line.extend(&buffer[..length]);
            self.input.consume(length);
            if line.len() > MAX_RECORD_TEXT {
                return Err(io::Error::other("it is longer than any record"));
            }
            if line.ends_with(b"\n") {
                return Ok(line);
            }
        }
    }
}

/// Each item is a line's number, and its text with its ending or why it has none.
impl Iterator for Text<'_> {
    type Item = (u64, Result<String, String>);

    fn next(&mut self) -> Option<Self::Item> {
        let line = match (!self.is_broken).then(|| self.read_line())? {
            Ok(line) if line.is_empty() => return None,
            Ok(line) => self.decoded(line),
            Err(error) => {
                self.is_broken = true;
                Err(format!("cannot be read: {error}"))
            }
        };
        self.number += 1;
        Some((self.number, line))
    }
}
