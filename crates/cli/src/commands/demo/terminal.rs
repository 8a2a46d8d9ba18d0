//! Borrowing the whole terminal, and giving it back as it was.

use std::io::{IsTerminal, Read, stdin, stdout};

use rustix::process::getpgrp;
use rustix::termios::{
    LocalModes, OptionalActions, SpecialCodeIndex, Termios, tcgetattr, tcgetpgrp, tcgetwinsize, tcsetattr,
};
use tokio::sync::mpsc;

use crate::failure::Result;
use crate::output::{self, Reader};

/// A screen of its own, with no cursor, on which long lines are cut and not wrapped.
const ENTER: &str = "\x1b[?1049h\x1b[?25l\x1b[?7l";
const LEAVE: &str = "\x1b[?7h\x1b[?25h\x1b[?1049l";
const USUAL_SIZE: (usize, usize) = (80, 24);

pub enum Key {
    Kill,
    Quit,
}

pub struct Terminal {
    as_found: Termios,
    pub keys: mpsc::Receiver<Key>,
}

impl Terminal {
    /// `None` unless a person is there to watch and to press keys. A job in the background would be stopped
    /// for touching the terminal.
    pub fn borrow() -> Option<Terminal> {
        let is_attended = stdout().is_terminal() && tcgetpgrp(stdin()) == Ok(getpgrp());
        let as_found = tcgetattr(stdin()).ok().filter(|_| is_attended)?;
        let mut keywise = as_found.clone();
        keywise.local_modes -= LocalModes::ICANON | LocalModes::ECHO;
        keywise.special_codes[SpecialCodeIndex::VMIN] = 1;
        // Ctrl-C still works. Ctrl-Z would leave the shell on this screen, and Ctrl-\ the machines running.
        keywise.special_codes[SpecialCodeIndex::VSUSP] = 0;
        keywise.special_codes[SpecialCodeIndex::VQUIT] = 0;
        tcsetattr(stdin(), OptionalActions::Now, &keywise).ok()?;

        let (sender, keys) = mpsc::channel(1);
        std::thread::spawn(move || {
            let mut keys = stdin().lock().bytes().map_while(|byte| byte.ok()).filter_map(|byte| match byte {
                b'k' | b'K' => Some(Key::Kill),
                b'q' | b'Q' => Some(Key::Quit),
                _ => None,
            });
            keys.try_for_each(|key| sender.blocking_send(key))
        });
        let terminal = Terminal { as_found, keys };
        output::write(ENTER.as_bytes()).ok().map(|_| terminal)
    }

    /// Columns and rows.
    pub fn size(&self) -> (usize, usize) {
        let size = tcgetwinsize(stdout()).ok().filter(|size| size.ws_row > 0);
        size.map_or(USUAL_SIZE, |size| (size.ws_col.into(), size.ws_row.into()))
    }

    /// Writes over what is there, since clearing it first would flicker.
    pub fn show(&self, lines: &[String]) -> Result<Reader> {
        let shown = &lines[..lines.len().min(self.size().1)];
        output::write(format!("\x1b[H{}\x1b[J", shown.join("\x1b[K\n")).as_bytes())
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        // Both fail only if the terminal has gone.
        let _ = output::write(LEAVE.as_bytes());
        let _ = tcsetattr(stdin(), OptionalActions::Flush, &self.as_found);
    }
}
