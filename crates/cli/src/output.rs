//! Results go to stdout and everything else to stderr. Unlike `println!`, nothing here panics when the reader
//! has gone, as `head` does.

use std::borrow::Cow;
use std::fmt::Display;
use std::io::{self, ErrorKind, StdoutLock, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use rightlink_census::words::escape;
pub use rightlink_census::words::{count, list, one_line};
use rustix::io::{Errno, fcntl_getfd};

use crate::failure::{Exit, Result};

/// Whether anyone still reads stdout.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    Present,
    Gone,
}

/// Whether the program was started with no stdout.
static STDOUT_WAS_CLOSED: AtomicBool = AtomicBool::new(false);
/// The same for stdin.
static STDIN_WAS_CLOSED: AtomicBool = AtomicBool::new(false);

/// Has the loader set those two. By the time of `main`, Rust's runtime has opened `/dev/null` in place of a closed descriptor.
#[expect(unsafe_code, reason = "there is no safe way to run before the runtime")]
#[unsafe(link_section = ".init_array")]
#[used]
static BEFORE_MAIN: extern "C" fn() = note_if_closed;

extern "C" fn note_if_closed() {
    STDOUT_WAS_CLOSED.store(fcntl_getfd(io::stdout()) == Err(Errno::BADF), Ordering::Relaxed);
    STDIN_WAS_CLOSED.store(fcntl_getfd(io::stdin()) == Err(Errno::BADF), Ordering::Relaxed);
}

/// Returns stdin, or an error if the program was started without one, which would otherwise pass for empty input.
pub fn stdin() -> io::Result<io::Stdin> {
    if STDIN_WAS_CLOSED.load(Ordering::Relaxed) { Err(Errno::BADF.into()) } else { Ok(io::stdin()) }
}

/// Writes straight to the descriptor of stdout. Rust's own writer reports success if that is not open for writing.
struct Descriptor(StdoutLock<'static>);

impl Write for Descriptor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if STDOUT_WAS_CLOSED.load(Ordering::Relaxed) {
            return Err(Errno::BADF.into());
        }
        Ok(rustix::io::write(&self.0, bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn write(bytes: &[u8]) -> Result<Reader> {
    match Descriptor(io::stdout().lock()).write_all(bytes) {
        Ok(()) => Ok(Reader::Present),
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(Reader::Gone),
        // The command may have done its work. Exit code 1 would say that a key is absent, or that a check has failed.
        Err(error) => Err(Exit::Unknown.because(format!("cannot write the output: {error}"))),
    }
}

/// Returns text with its lines and tabs, and with nothing else that a terminal would obey.
pub fn printable(text: &str) -> Cow<'_, str> {
    escape(text, |c| c.is_control() && c != '\n' && c != '\t')
}

/// Writes text that may quote what users have written.
pub fn text(text: &str) -> Result<Reader> {
    write(printable(text).as_bytes())
}

pub fn line(line: impl Display) -> Result {
    text(&format!("{line}\n")).map(drop)
}

pub fn note(text: impl Display) {
    if cfg!(test) {
        // The test runner captures only this.
        return eprintln!("{text}");
    }
    let _ = writeln!(io::stderr(), "{}", printable(&text.to_string()));
}

/// Lines of aligned columns.
pub fn table<const N: usize>(rows: &[[String; N]]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(width);
    let line = |row: &[String; N]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        cells.trim_end().to_string()
    };
    rows.iter().map(line).collect::<Vec<_>>().join("\n")
}
