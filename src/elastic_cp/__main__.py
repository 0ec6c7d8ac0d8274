from elastic_cp.cli import main

main()
