//! Cache prefetching. Unlike a load, a prefetch does not hold up the instructions that follow it.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load all of `value` into the cache. It has no other effect, and none on other CPUs than x86-64.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    let (start, size_bytes) = (std::ptr::from_ref(value).cast::<i8>(), size_of_val(value));
    for line_index in 0..size_bytes.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line_index * CACHE_LINE_BYTES));
    }
    // An unaligned value may end in one more line.
    prefetch_line(start.wrapping_add(size_bytes.saturating_sub(1)));
}

/// Like [`prefetch_value`], and includes the reference counts that precede the value.
#[inline(always)]
pub(crate) fn prefetch_shared<T>(value: &std::sync::Arc<T>) {
    prefetch_line(std::sync::Arc::as_ptr(value).cast::<i8>().wrapping_sub(16));
    prefetch_value::<T>(value);
}

#[inline(always)]
fn prefetch_line(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 CPU has SSE, and a prefetch does not fault at any address.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
