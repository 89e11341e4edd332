# Room for urgent copies
