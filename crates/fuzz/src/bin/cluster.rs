//! libFuzzer's entry to [`retune_fuzz::cluster`].

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| retune_fuzz::cluster::run(input));
