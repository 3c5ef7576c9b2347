//! The memory allocator.

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[cfg(test)]
mod tests {
    use vatrena_node::configure_allocator;

    fn read_resident_kib() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let value = status
            .split_once("VmRSS:")
            .unwrap()
            .1
            .split_whitespace()
            .next();
        value.unwrap().parse().unwrap()
    }

    #[test]
    fn freed_memory_between_live_allocations_does_not_stay_resident() {
        const BUFFER_KIB: usize = 768;
        const FREED_COUNT: usize = 128;
        configure_allocator();
        let create_buffer = || vec![1_u8; BUFFER_KIB << 10];
        let pairs = (0..FREED_COUNT).map(|_| (create_buffer(), create_buffer()));
        let (_live, freed): (Vec<_>, Vec<_>) = std::hint::black_box(pairs.unzip());
        let peak_kib = read_resident_kib();
        drop(freed);
        mimalloc::collect(true);
        let returned_kib = peak_kib.saturating_sub(read_resident_kib());
        assert!(
            returned_kib > FREED_COUNT * BUFFER_KIB / 4,
            "only {returned_kib} KiB were returned to the kernel"
        );
    }
}
