//! Harm to the files of a node that is not running. It knows nothing of their formats.

use std::fs::{self, File};
use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use fastrand::Rng;

const BLOCK_BYTES: usize = 512;
const MAX_FLIPS: usize = 8;

pub fn wipe(dir: &Path) -> Result<()> {
    Ok(fs::remove_dir_all(dir)?)
}

/// Replaces `to` with a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        wipe(to)?;
    }
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            copy(&entry.path(), &to.join(entry.file_name()))?;
        } else {
            fs::copy(entry.path(), to.join(entry.file_name()))?;
        }
    }
    Ok(())
}

/// Flips a few bits of one file, and says which.
pub fn flip_bits(dir: &Path, rng: &mut Rng) -> Result<String> {
    let (path, used) = choose_file(dir, rng)?;
    let file = File::options().read(true).write(true).open(&path)?;
    let flips = rng.usize(1..=MAX_FLIPS);
    for _ in 0..flips {
        let (offset, mut byte) = (choose_offset(&used, rng), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << rng.u8(..8)], offset)?;
    }
    Ok(format!("{flips} bits of {}", path.strip_prefix(dir)?.display()))
}

/// Cuts one file short, and says where.
pub fn truncate(dir: &Path, rng: &mut Rng) -> Result<String> {
    let (path, used) = choose_file(dir, rng)?;
    let len = choose_offset(&used, rng);
    File::options().write(true).open(&path)?.set_len(len)?;
    Ok(format!("{} to {len} bytes", path.strip_prefix(dir)?.display()))
}

type Blocks = Vec<std::ops::Range<u64>>;

/// A file, and its blocks that are not all zero. Files are allocated far ahead, and harm there tests nothing.
fn choose_file(dir: &Path, rng: &mut Rng) -> Result<(PathBuf, Blocks)> {
    let mut candidates = Vec::new();
    for path in files(dir)? {
        let used = used_blocks(&path)?;
        if !used.is_empty() {
            candidates.push((path, used));
        }
    }
    // The larger of two draws: the data matters most, but the small files must have their turn.
    candidates.sort_by_key(|(path, used)| (used.len(), path.clone()));
    let mut draw = || rng.choice(0..candidates.len());
    let chosen = draw().max(draw()).context("the node has written nothing")?;
    Ok(candidates.swap_remove(chosen))
}

fn choose_offset(used: &Blocks, rng: &mut Rng) -> u64 {
    let block = used[rng.usize(..used.len())].clone();
    rng.u64(block)
}

fn used_blocks(path: &Path) -> Result<Blocks> {
    let (mut file, mut block) = (BufReader::with_capacity(1 << 20, File::open(path)?), Vec::new());
    let (mut used, mut offset) = (Vec::new(), 0);
    while let read @ 1.. = file.by_ref().take(BLOCK_BYTES as u64).read_to_end(&mut block)? as u64 {
        if block != [0; BLOCK_BYTES][..block.len()] {
            used.push(offset..offset + read);
        }
        block.clear();
        offset += read;
    }
    Ok(used)
}

/// All but those that the node has set aside as damaged.
fn files(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if !entry.file_type()?.is_dir() {
            found.push(entry.path());
        } else if entry.file_name() != "damaged" {
            found.extend(files(&entry.path())?);
        }
    }
    Ok(found)
}
