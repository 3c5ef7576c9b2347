//! When mimalloc returns freed memory to the kernel. A program that runs a node makes it the global allocator.

use std::ffi::c_long;

use mimalloc::sys::{mi_option_arena_purge_min_size, mi_option_arena_purge_mult};

/// By default mimalloc returns only whole free huge pages of 2 MiB. One live allocation then keeps the rest of its
/// page resident, so each larger burst raises the resident memory for good; see `journal/resident-memory.md`.
const MIN_PURGE_KIB: c_long = 64;
/// The time until a purge, as a multiple of mimalloc's `purge_delay` of 1 s. With the default of 4, the buffers of
/// periodic work are returned and faulted in again each time; see `journal/bulk-data-path.md`.
const PURGE_DELAY_FACTOR: c_long = 60;

pub fn configure_allocator() {
    mimalloc::option_set(mi_option_arena_purge_min_size, MIN_PURGE_KIB);
    mimalloc::option_set(mi_option_arena_purge_mult, PURGE_DELAY_FACTOR);
}
