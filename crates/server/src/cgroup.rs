//! The limit on memory that a container or a unit of systemd sets. The standard library already counts cores by the cgroup's quota.

use std::fs;
use std::path::Path;

/// A node takes up to so many MiB beyond its cache.
const BEYOND_CACHE_MB: usize = 256;
const LEAST_CACHE_MB: usize = 8;

/// Returns the largest `--cache-mb` that keeps a node within its cgroup's limit, if there is a limit.
pub fn largest_cache_mb() -> Option<usize> {
    let limit = memory_limit(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))?;
    // The kernel charges the cgroup for sockets and for pages that wait to be written too.
    Some(((limit - limit / 8) >> 20).saturating_sub(BEYOND_CACHE_MB).max(LEAST_CACHE_MB))
}

/// Returns the lowest limit of the cgroups that `membership` lists, and of their ancestors, in either version's hierarchy.
fn memory_limit(membership: &str, root: &Path) -> Option<usize> {
    let limit_of = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (mount, file) = match controllers {
            "" => (root.to_owned(), "memory.max"),
            "memory" => (root.join("memory"), "memory.limit_in_bytes"),
            _ => return None,
        };
        // A container may have only its own cgroup mounted, at the root.
        let read = |group: &Path| fs::read_to_string(mount.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(path.trim_start_matches('/')).ancestors().filter_map(read).min()
    };
    membership.lines().filter_map(limit_of).min()
}

#[test]
fn the_lowest_limit_on_the_way_to_the_root_holds() {
    let root = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("slice/unit/memory.max", "max\n"),
        ("slice/memory.max", "4096\n"),
        ("free/memory.max", "max\n"),
        ("memory/memory.limit_in_bytes", "8192\n"),
    ] {
        fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
        fs::write(root.path().join(file), limit).unwrap();
    }
    let limits = ["0::/slice/unit", "0::/free", "5:cpu:/\n4:memory:/docker/1f\n0::/", "nonsense"];
    assert_eq!(limits.map(|text| memory_limit(text, root.path())), [Some(4096), None, Some(8192), None]);
}
